// The synthetic corpora: deterministic embeddings derived from image IDs. Only the import, embed
// and bench commands, tests and benchmarks use it; no server role does.
#pragma once

#include "base/image_row.h"

namespace kestrel::synthetic {

inline constexpr std::uint64_t kImagesPerProduct = 4;
inline constexpr std::uint64_t kMerchantCount = 40'000;

// Both have the same products, merchants, resales and exact copies, and differ in their vectors.
enum class Corpus {
  kReference,  // A low-rank style, with details in a subspace that depends on it.
  kTrained,    // A curved manifold with the statistics of a real encoder, DINOv2-small.
};

inline ProductId get_product_id(ImageId image_id) { return image_id / kImagesPerProduct; }
// Returns an ID in [1, kMerchantCount]. The first 1% of merchants own 21% of the products.
MerchantId get_merchant_id(ImageId image_id);

// False for the 15% of products that resell a popular design.
bool has_unique_design(ImageId image_id);

// Returns the catalog embedding of an image.
Vector embed_image(ImageId image_id, Corpus corpus = Corpus::kReference);
// Returns embed_image() of each of the product's images, in less time.
std::array<Vector, kImagesPerProduct> embed_product(ProductId product_id,
                                                    Corpus corpus = Corpus::kReference);
// Returns a buyer's photo of the image's design. Each `query_id` is a distinct photo.
Vector embed_query(ImageId image_id, std::uint64_t query_id, Corpus corpus = Corpus::kReference);

ImageRow make_image_row(ImageId image_id, LogPosition position, TimeMs uploaded_at_ms,
                        Corpus corpus = Corpus::kReference);

}  // namespace kestrel::synthetic
