#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include <optional>

#include "tools/cli/command.h"
#include "tools/cli/corpus_option.h"

namespace kestrel::cli {
namespace {

struct EmbedOptions {
  std::vector<std::string> image_ids;
  std::optional<std::uint64_t> query_id;
  synthetic::Corpus corpus = synthetic::Corpus::kReference;
};

Status print_embeddings(const EmbedOptions& options) {
  for (const std::string& text : options.image_ids) {
    ImageId image_id = 0;
    if (!absl::SimpleAtoi(text, &image_id)) {
      return make_error(StatusCode::kInvalidArgument,
                        "image ID '{}' is not an unsigned 64-bit integer", text);
    }
    const Vector vector = options.query_id
                              ? synthetic::embed_query(image_id, *options.query_id, options.corpus)
                              : synthetic::embed_image(image_id, options.corpus);
    fmt::print(R"({{"image_id": "{}", "product_id": "{}", "merchant_id": "{}", "vector": [{}]}})"
               "\n",
               image_id, synthetic::get_product_id(image_id), synthetic::get_merchant_id(image_id),
               fmt::join(vector, ", "));
  }
  return {};
}

}  // namespace

void add_embed_command(CLI::App& app) {
  auto options = std::make_shared<EmbedOptions>();
  CLI::App* command = app.add_subcommand("embed", "Print synthetic images as JSON Lines");
  command->add_option("image_ids,--image-id", options->image_ids, "Image IDs")->required();
  command->add_option("--query-id", options->query_id,
                      "Print the vector of this buyer photo of each image's design instead");
  add_corpus_option(*command, options->corpus);
  set_action(*command, [options] { return print_embeddings(*options); });
}

}  // namespace kestrel::cli
