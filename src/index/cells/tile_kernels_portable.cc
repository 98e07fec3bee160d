#include <algorithm>
#include <cmath>

#include "index/cells/tile_kernel_template.h"
#include "index/simd/instruction_set.h"

namespace kestrel::cells {
namespace {

struct PortableTiles {
  static std::uint32_t collect_signs(const float* values) {
    std::uint32_t mask = 0;
    for (std::size_t index = 0; index < 16; ++index) mask |= std::signbit(values[index]) << index;
    return mask;
  }

  static void multiply_codes(const std::int16_t* query, const std::int8_t* const* codes,
                             float* products) {
    for (std::size_t rank = 0; rank < 4; ++rank) {
      std::int32_t sum = 0;
      for (std::size_t axis = 0; axis < kDimension; ++axis) sum += query[axis] * codes[rank][axis];
      products[rank] = static_cast<float>(sum);
    }
  }

  class SignMatcher {
   public:
    explicit SignMatcher(const SignTest& test) : signs_(test.signs) {
      for (std::size_t nibble = 0; nibble < kDimension / 4; ++nibble) {
        tables_[nibble][0] = 0;
        for (unsigned bits = 1; bits < 16; ++bits) {
          tables_[nibble][bits] = tables_[nibble][bits & (bits - 1)] +
                                  test.weights[4 * nibble + std::countr_zero(bits)];
        }
      }
    }

    std::uint32_t match_tile(const SignTile& tile, std::int32_t max_sum) const {
      std::uint32_t mask = 0;
      for (std::size_t slot = 0; slot < kTileSize; ++slot) {
        const auto sum_row = [&](std::size_t row) {
          const std::uint8_t bits = tile.bytes[row][slot] ^ (signs_ >> 8 * row);
          return tables_[2 * row][bits & 15] + tables_[2 * row + 1][bits >> 4];
        };
        int sum = 0;
        for (std::size_t row = 0; row < 4; ++row)
          sum += std::min(255, sum_row(row) + sum_row(row + 4));
        mask |= (sum <= max_sum) << slot;
      }
      return mask;
    }

   private:
    std::uint64_t signs_;
    std::uint8_t tables_[kDimension / 4][16];
  };
};

}  // namespace

constinit const TileKernels kPortableTileKernels =
    TileKernelTemplate<PortableTiles>::make_kernels();

const TileKernels& get_tile_kernels() {
  return *simd::select_kernel(&kPortableTileKernels, &kAvx2TileKernels, &kAvx512TileKernels);
}

}  // namespace kestrel::cells
