#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

#include "base/status.h"

namespace kestrel::rpc {

// The largest request or response. Larger transfers are paged by their callers.
inline constexpr std::size_t kMaxMessageBytes = 64 << 20;

// Binds a method name to its protobuf types. The wire ID is the name's FNV-1a hash. The name
// must be a literal.
//   inline constexpr rpc::Method<pb::ReadRequest, pb::ReadResponse> kRead{"search.Read"};
template <typename RequestType, typename ResponseType>
struct Method {
  using Request = RequestType;
  using Response = ResponseType;

  constexpr explicit Method(std::string_view name) : name(name) {
    for (const char character : name) id = (id ^ static_cast<std::uint8_t>(character)) * 16777619U;
  }

  std::string_view name;
  std::uint32_t id = 2166136261U;
};

template <typename Response>
using Callback = std::function<void(Result<Response>)>;

}  // namespace kestrel::rpc
