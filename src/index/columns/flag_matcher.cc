#include "index/columns/flag_matcher.h"

#include <bit>

namespace kestrel::columns {
namespace {

// Returns false if one of the tags has no plane.
bool append_tag_planes(const TagSet& tags, const Column* column, std::vector<Plane>& planes) {
  bool has_every_plane = true;
  for (std::size_t index = 0; index < tags.size(); ++index) {
    for (std::uint32_t bits = tags[index]; bits != 0; bits &= bits - 1) {
      const std::size_t tag = index * kTagsPerWord + std::countr_zero(bits);
      const Plane plane = column != nullptr ? column->get_plane(tag) : Plane();
      if (plane.words != nullptr) planes.push_back(plane);
      has_every_plane &= plane.words != nullptr;
    }
  }
  return has_every_plane;
}

}  // namespace

void FlagMatcher::add_condition(const Condition& condition, const Column* column) {
  has_conditions_ = true;
  may_match_ &=
      condition.tests_tags ? add_tag_test(condition, column) : add_boolean_test(condition, column);
}

bool FlagMatcher::add_tag_test(const Condition& condition, const Column* column) {
  if (column != nullptr && column->get_kind() != AttributeKind::kTags) return false;
  if (condition.any_tags != TagSet{})
    append_tag_planes(condition.any_tags, column, alternative_planes_.emplace_back());
  append_tag_planes(condition.excluded_tags, column, excluded_planes_);
  return append_tag_planes(condition.all_tags, column, required_planes_);
}

bool FlagMatcher::add_boolean_test(const Condition& condition, const Column* column) {
  if (column == nullptr || column->get_kind() != AttributeKind::kBoolean ||
      column->get_plane(kIsSetPlane).words == nullptr) {
    return false;
  }
  const Plane is_true = column->get_plane(kFirstMagnitudePlane);
  if (!condition.accepts_number(0)) {
    if (is_true.words != nullptr) required_planes_.push_back(is_true);
    return is_true.words != nullptr && condition.accepts_number(1);
  }
  required_planes_.push_back(column->get_plane(kIsSetPlane));
  if (is_true.words != nullptr && !condition.accepts_number(1)) excluded_planes_.push_back(is_true);
  return true;
}

std::vector<Plane> FlagMatcher::list_planes() const {
  std::vector<Plane> planes = required_planes_;
  planes.insert(planes.end(), excluded_planes_.begin(), excluded_planes_.end());
  for (const std::vector<Plane>& alternatives : alternative_planes_)
    planes.insert(planes.end(), alternatives.begin(), alternatives.end());
  return planes;
}

}  // namespace kestrel::columns
