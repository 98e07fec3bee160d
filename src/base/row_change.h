#pragma once

namespace kestrel {

// The effect of one log item on stored rows. A mask affects only rows with a lower position. A
// listing change affects every row of the product.
enum class RowChange { kMaskImage, kMaskProduct, kMaskMerchant, kDelistProduct, kRelistProduct };

}  // namespace kestrel
