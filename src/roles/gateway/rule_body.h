#pragma once

#include "cluster/visibility/rule_set.h"
#include "io/http/message.h"

namespace kestrel::gateway {

// The JSON form of one version of a merchant's rules, in parts. It retains that version.
http::BodySource make_rule_body(MerchantId merchant_id,
                                std::shared_ptr<const visibility::MerchantRule> rule);

// The memory that `rule` keeps in use after the log has replaced it.
std::size_t estimate_rule_bytes(const visibility::MerchantRule& rule);

}  // namespace kestrel::gateway
