#pragma once

#include "base/types.h"

namespace kestrel {

// The merchants that one buyer may see. A call costs about one hash lookup.
class MerchantFilter {
 public:
  virtual ~MerchantFilter() = default;
  virtual bool is_visible(MerchantId merchant_id) const = 0;
};

}  // namespace kestrel
