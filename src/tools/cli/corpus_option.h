#pragma once

#include <CLI/CLI.hpp>

#include "tools/synthetic/embedding.h"

namespace kestrel::cli {

// `corpus` must outlive `command`'s parsing.
inline CLI::Option* add_corpus_option(CLI::App& command, synthetic::Corpus& corpus) {
  const auto set_corpus = [&corpus](const std::string& name) {
    corpus = name == "trained" ? synthetic::Corpus::kTrained : synthetic::Corpus::kReference;
  };
  return command
      .add_option_function<std::string>("--corpus", set_corpus, "The synthetic images' vectors")
      ->check(CLI::IsMember({"reference", "trained"}))
      ->default_str("reference");
}

}  // namespace kestrel::cli
