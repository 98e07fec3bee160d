// The entry point of every test program.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

int main(int argc, char** argv) {
  testing::InitGoogleTest(&argc, argv);
  // Creates the logger before any thread. ThreadSanitizer does not see the library's own guard.
  spdlog::set_level(spdlog::level::info);
  return RUN_ALL_TESTS();
}
