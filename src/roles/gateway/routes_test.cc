#include "roles/gateway/routes.h"

#include "support/status_assertions.h"

namespace kestrel::gateway {
namespace {

TEST(RoutesTest, ReadsPathAndQueryParameters) {
  const RouteMatch match =
      match_route("GET", "/v1/merchants/18446744073709551615/images?limit=5&cursor=9");
  ASSERT_NE(match.route, nullptr);
  Parameters parameters;
  ASSERT_OK(parse_parameters(match, parameters));
  EXPECT_EQ(match.route->name, "list_images");
  EXPECT_EQ(parameters.id, UINT64_MAX);
  EXPECT_EQ(parameters.limit, 5);
  EXPECT_EQ(parameters.cursor, 9);
}

TEST(RoutesTest, RejectsInvalidParameters) {
  for (const char* target : {"/v1/images/-1", "/v1/images/1x", "/v1/images/1?limit=1",
                             "/v1/merchants/1/images?limit=1&limit=1", "/v1/status?x"}) {
    Parameters parameters;
    EXPECT_FALSE(parse_parameters(match_route("GET", target), parameters).ok()) << target;
  }
}

TEST(RoutesTest, ListsTheMethodsOfAKnownPath) {
  EXPECT_EQ(match_route("POST", "/v1/merchants/1/visibility").allowed_methods, "PUT, GET, HEAD");
  EXPECT_EQ(match_route("GET", "/v1/images/delete").allowed_methods, "POST");
}

TEST(RoutesTest, UnknownPathHasNoRoute) {
  for (const char* target : {"", "/v1/images/", "/v1/images/1/2", "/v1/merchants//images"}) {
    EXPECT_EQ(match_route("GET", target).route, nullptr) << target;
  }
}

}  // namespace
}  // namespace kestrel::gateway
