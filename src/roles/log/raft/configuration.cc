#include "roles/log/raft/configuration.h"

#include <algorithm>

namespace kestrel::raft {
namespace {

using MemberList = google::protobuf::RepeatedPtrField<wire::Member>;

const wire::Member* find_by_name(const MemberList& list, const std::string& name) {
  const auto member = std::ranges::find(list, name, &wire::Member::name);
  return member == list.end() ? nullptr : &*member;
}

void erase_by_name(MemberList& list, const std::string& name) {
  const auto member = std::ranges::find(list, name, &wire::Member::name);
  if (member != list.end()) list.erase(member);
}

void put_by_name(MemberList& list, const wire::Member& replica) {
  const auto member = std::ranges::find(list, replica.name(), &wire::Member::name);
  (member == list.end() ? *list.Add() : *member) = replica;
}

}  // namespace

const wire::Member* find_member(const wire::Configuration& configuration, const std::string& name) {
  return find_by_name(configuration.members(), name);
}

const wire::Member* find_replica(const wire::Configuration& configuration,
                                 const std::string& name) {
  const wire::Member* member = find_member(configuration, name);
  return member != nullptr ? member : find_by_name(configuration.standbys(), name);
}

std::vector<const wire::Member*> list_replicas(const wire::Configuration& configuration) {
  std::vector<const wire::Member*> replicas;
  replicas.reserve(configuration.members_size() + configuration.standbys_size());
  for (const wire::Member& member : configuration.members()) replicas.push_back(&member);
  for (const wire::Member& standby : configuration.standbys()) {
    // A leader of release 0.1.0 adds a member without erasing the standby of that name.
    if (!find_member(configuration, standby.name())) replicas.push_back(&standby);
  }
  return replicas;
}

int count_voters(const wire::Configuration& configuration) {
  return static_cast<int>(std::ranges::count_if(configuration.members(), &wire::Member::is_voter));
}

int count_configured_replicas(const wire::Configuration& configuration) {
  return static_cast<int>(std::ranges::count_if(
      list_replicas(configuration),
      [](const wire::Member* replica) { return replica->is_voter() || replica->is_demoted(); }));
}

bool requires_configured_majority(const wire::Configuration& configuration) {
  return count_voters(configuration) / 2 == count_configured_replicas(configuration) / 2;
}

wire::Member copy_with_vote(wire::Member member, bool is_voter) {
  member.set_is_voter(is_voter);
  member.set_is_demoted(!is_voter);
  return member;
}

wire::Configuration put_member(wire::Configuration configuration, const wire::Member& replica) {
  erase_by_name(*configuration.mutable_standbys(), replica.name());
  put_by_name(*configuration.mutable_members(), replica);
  return configuration;
}

wire::Configuration put_standby(wire::Configuration configuration, const wire::Member& replica) {
  erase_by_name(*configuration.mutable_members(), replica.name());
  put_by_name(*configuration.mutable_standbys(), replica);
  return configuration;
}

wire::Configuration promote_demoted_replicas(const wire::Configuration& configuration) {
  wire::Configuration result = configuration;
  for (const wire::Member* replica : list_replicas(configuration)) {
    if (replica->is_demoted())
      result = put_member(std::move(result), copy_with_vote(*replica, true));
  }
  return result;
}

wire::Configuration erase_replica(wire::Configuration configuration, const std::string& name) {
  erase_by_name(*configuration.mutable_members(), name);
  erase_by_name(*configuration.mutable_standbys(), name);
  return configuration;
}

}  // namespace kestrel::raft
