#pragma once

#include <unistd.h>

#include <utility>

namespace kestrel::rpc {

// Owns the file descriptor of a socket or another kernel object. A negative value is closed.
class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int value) : value_(value) {}
  Descriptor(Descriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  Descriptor& operator=(Descriptor other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~Descriptor() {
    if (is_open()) ::close(value_);
  }

  bool is_open() const { return value_ >= 0; }
  int get_value() const { return value_; }

 private:
  int value_ = -1;
};

}  // namespace kestrel::rpc
