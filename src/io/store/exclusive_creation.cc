#include "io/store/exclusive_creation.h"

#include <optional>
#include <random>
#include <thread>

#include "base/secrets.h"

namespace kestrel::store {
namespace {

constexpr char kProposalInfix[] = ".proposal-";
// Precedes a proposal's bytes, which may be empty. An empty object is a withdrawn proposal.
constexpr char kProposalMagic[] = "KPRP";
constexpr int kMaxProposalRoundCount = 8;
constexpr int kFirstProposalBackoffMs = 20;

// Returns a stored proposal for `key` that differs from `proposal`.
Result<std::optional<std::string>> find_other_proposal(ObjectStore& store, const std::string& key,
                                                       const std::string& proposal) {
  ASSIGN_OR_RETURN(const auto objects, store.list_objects(key + kProposalInfix));
  for (const ObjectInfo& object : objects) {
    if (!is_proposal_key(object.key)) continue;
    Result<std::string> other = store.get_object(object.key);
    if (absl::IsNotFound(other.status())) continue;
    RETURN_IF_ERROR(other.status());
    if (other->starts_with(kProposalMagic) && *other != proposal) return *std::move(other);
  }
  return std::nullopt;
}

Status check_key_absent(ObjectStore& store, const std::string& key) {
  const Status status = store.get_object(key).status();
  if (!status.ok()) return absl::IsNotFound(status) ? Status() : status;
  return make_error(StatusCode::kAlreadyExists, "key={} exists in url={}", key, store.get_url());
}

}  // namespace

std::string make_proposal_key(const std::string& key) {
  return key + kProposalInfix + generate_random_token(8);
}

bool is_proposal_key(std::string_view key) { return key.find(kProposalInfix) != key.npos; }

Status create_object_by_proposal(ObjectStore& store, const std::string& key,
                                 std::string_view bytes) {
  const std::string own_proposal = kProposalMagic + std::string(bytes);
  std::string proposal = own_proposal;
  for (int round = 0; round < kMaxProposalRoundCount; ++round) {
    RETURN_IF_ERROR(check_key_absent(store, key));
    // Each round has its own key, so a delayed withdrawal cannot remove a later proposal.
    const std::string proposal_key = make_proposal_key(key);
    RETURN_IF_ERROR(store.put_object(proposal_key, proposal));
    ASSIGN_OR_RETURN(const auto other, find_other_proposal(store, key, proposal));
    if (!other) {
      // A writer deletes its proposal after it has written the key, so this follows the listing.
      Status status = check_key_absent(store, key);
      if (status.ok()) {
        RETURN_IF_ERROR(store.put_object(key, proposal.substr(std::size(kProposalMagic) - 1)));
      } else if (!absl::IsAlreadyExists(status)) {
        return status;
      }
      store.delete_object(proposal_key).IgnoreError();
      return status.ok() && proposal != own_proposal ? check_key_absent(store, key) : status;
    }
    // An access policy may permit writes, but no deletes.
    if (!store.delete_object(proposal_key).ok())
      RETURN_IF_ERROR(store.put_object(proposal_key, ""));
    proposal = *other;
    const auto backoff_ms = std::random_device()() % (kFirstProposalBackoffMs << round);
    std::this_thread::sleep_for(std::chrono::milliseconds(backoff_ms));
  }
  return make_error(StatusCode::kFailedPrecondition,
                    "url={} has no conditional writes, and unfinished runs disagree on key={}: end "
                    "them, delete the objects {}{}*, and run the command again",
                    store.get_url(), key, key, kProposalInfix);
}

}  // namespace kestrel::store
