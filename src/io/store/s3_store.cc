#include "io/store/s3_store.h"

#include <pugixml.hpp>

#include <algorithm>
#include <atomic>
#include <sstream>

#include "io/store/exclusive_creation.h"
#include "io/store/file_transfer.h"
#include "io/store/s3_client.h"

namespace kestrel::store {
namespace {

constexpr int kMinMultipartAttemptCount = 3;
constexpr int kMaxProbeRoundCount = 8;

// The names in ListObjectVersions and ListMultipartUploads.
struct RemnantListing {
  Remnant::Kind kind;
  const char* parameter;
  const char* root_name;
  const char* entry_name;
  const char* id_name;
  const char* marker_name;
  const char* marker_parameter;
};
constexpr RemnantListing kRemnantListings[] = {
    {Remnant::kOldVersion, "versions", "ListVersionsResult", "Version", "VersionId",
     "NextVersionIdMarker", "version-id-marker"},
    {Remnant::kUnfinishedUpload, "uploads", "ListMultipartUploadsResult", "Upload", "UploadId",
     "NextUploadIdMarker", "upload-id-marker"}};

std::string format_part_list(const std::vector<std::string>& etags) {
  pugi::xml_document document;
  pugi::xml_node root = document.append_child("CompleteMultipartUpload");
  for (std::size_t index = 0; index < etags.size(); ++index) {
    pugi::xml_node part = root.append_child("Part");
    part.append_child("PartNumber").text() = index + 1;
    part.append_child("ETag").text() = etags[index].c_str();
  }
  std::ostringstream output;
  document.save(output, "", pugi::format_raw);
  return output.str();
}

class S3Store final : public ObjectStore {
 public:
  S3Store(std::shared_ptr<S3Client> client, S3Location location)
      : client_(std::move(client)),
        bucket_url_(std::move(location.bucket_url)),
        key_prefix_(std::move(location.key_prefix)) {}

  Status put_object(const std::string& key, std::string_view bytes) override {
    return upload_object(key, bytes.size(), [&](auto offset, auto size) {
      return std::string(bytes.substr(offset, size));
    });
  }

  Status create_object(const std::string& key, std::string_view bytes) override {
    ASSIGN_OR_RETURN(const bool is_supported, probe_conditional_writes(key));
    return is_supported ? put_if_absent(key, bytes) : create_object_by_proposal(*this, key, bytes);
  }

  Result<std::string> get_object(const std::string& key) override {
    ASSIGN_OR_RETURN(S3Response response, client_->send_request({"GET", key_prefix_ + key}));
    return std::move(response.body);
  }

  Result<std::string> get_object_range(const std::string& key, std::uint64_t offset,
                                       std::uint64_t size) override {
    if (size == 0) return std::string();
    const S3Request request{.method = "GET",
                            .key = key_prefix_ + key,
                            .byte_range = fmt::format("{}-{}", offset, offset + size - 1)};
    ASSIGN_OR_RETURN(S3Response response, client_->send_request(request));
    if (!response.is_partial) {
      response.body = response.body.substr(std::min(offset, response.body.size()), size);
    }
    if (response.body.size() == size) return std::move(response.body);
    return make_error(StatusCode::kDataLoss, "key={} offset={}: expected {} bytes, got {}", key,
                      offset, size, response.body.size());
  }

  Result<ObjectDigest> upload_file(const std::string& key, const Path& source) override {
    ASSIGN_OR_RETURN(const File file, File::open(source, O_RDONLY));
    ASSIGN_OR_RETURN(const ObjectDigest digest, compute_file_digest(file));
    RETURN_IF_ERROR(upload_object(key, digest.size_bytes, [&](auto offset, auto size) {
      return read_file_range(file, offset, size);
    }));
    return digest;
  }

  Result<std::vector<ObjectInfo>> list_objects(const std::string& prefix) override {
    std::vector<ObjectInfo> objects;
    S3Request request{"GET", "", {{"list-type", "2"}, {"prefix", key_prefix_ + prefix}}};
    while (true) {
      ASSIGN_OR_RETURN(const auto document, request_document(request, "ListBucketResult"));
      const pugi::xml_node page = document.document_element();
      for (const pugi::xml_node entry : page.children("Contents")) {
        const std::string key = entry.child_value("Key");
        if (!key.starts_with(key_prefix_)) {
          return make_error(StatusCode::kUnavailable, "malformed S3 listing entry: key={}", key);
        }
        objects.push_back({key.substr(key_prefix_.size()), entry.child("Size").text().as_ullong()});
      }
      if (!page.child("IsTruncated").text().as_bool()) break;
      const std::string token = page.child_value("NextContinuationToken");
      if (token.empty()) {
        return absl::FailedPreconditionError("truncated S3 listing has no NextContinuationToken");
      }
      request.parameters["continuation-token"] = token;
    }
    std::ranges::sort(objects, {}, &ObjectInfo::key);
    return objects;
  }

  Status delete_object(const std::string& key) override {
    const Status status = client_->send_request({"DELETE", key_prefix_ + key}).status();
    return absl::IsNotFound(status) ? Status() : status;
  }

  Result<std::vector<Remnant>> list_remnants(const std::string& prefix) override {
    std::vector<Remnant> remnants;
    for (const RemnantListing& listing : kRemnantListings) {
      // A server without versioning may not implement their listing.
      const Status status = collect_remnants(listing, prefix, remnants);
      if (!absl::IsUnimplemented(status)) RETURN_IF_ERROR(status);
    }
    return remnants;
  }

  Status delete_remnant(const Remnant& remnant) override {
    const char* parameter = remnant.kind == Remnant::kOldVersion ? "versionId" : "uploadId";
    const Status status =
        client_->send_request({"DELETE", key_prefix_ + remnant.key, {{parameter, remnant.id}}})
            .status();
    return absl::IsNotFound(status) || absl::IsAborted(status) ? Status() : status;
  }

  std::string get_url() const override { return bucket_url_ + '/' + key_prefix_; }

  std::shared_ptr<ObjectStore> open_ancestor(std::size_t level_count) const override {
    std::string prefix = key_prefix_;
    for (; level_count > 0; --level_count) {
      if (prefix.empty()) return nullptr;
      prefix.pop_back();
      prefix.resize(prefix.rfind('/') + 1);
    }
    return std::make_shared<S3Store>(client_, S3Location{bucket_url_, prefix});
  }

 private:
  Status collect_remnants(const RemnantListing& listing, const std::string& prefix,
                          std::vector<Remnant>& remnants) {
    S3Request request{"GET", "", {{listing.parameter, ""}, {"prefix", key_prefix_ + prefix}}};
    while (true) {
      ASSIGN_OR_RETURN(const auto document, request_document(request, listing.root_name));
      const pugi::xml_node page = document.document_element();
      for (const pugi::xml_node entry : page.children(listing.entry_name)) {
        const std::string key = entry.child_value("Key");
        const std::string id = entry.child_value(listing.id_name);
        if (!key.starts_with(key_prefix_ + prefix) || id.empty())
          return make_error(StatusCode::kUnavailable, "malformed S3 listing entry: key={}", key);
        // Only an explicit value shows that a version is not the object.
        if (listing.kind == Remnant::kOldVersion && entry.child("IsLatest").text().as_bool(true))
          continue;
        remnants.push_back({key.substr(key_prefix_.size()), listing.kind, id});
      }
      if (!page.child("IsTruncated").text().as_bool()) return {};
      const auto previous_parameters = request.parameters;
      request.parameters["key-marker"] = page.child_value("NextKeyMarker");
      request.parameters[listing.marker_parameter] = page.child_value(listing.marker_name);
      if (request.parameters == previous_parameters)
        return absl::FailedPreconditionError("a truncated S3 listing does not advance");
    }
  }

  Status put_if_absent(const std::string& key, std::string_view bytes) {
    const S3Request request{
        .method = "PUT", .key = key_prefix_ + key, .body = bytes, .is_create_only = true};
    return client_->send_request(request).status();
  }

  // Servers without conditional writes refuse If-None-Match with various errors, or ignore it. The
  // same response can be an accident, such as a 403 while a key is replaced, and writers that
  // disagree on the support do not exclude each other. So it counts only if it recurs in every
  // round, between plain writes that succeed. The probe lies beside `key`, where the caller's
  // credentials may write.
  Result<bool> probe_conditional_writes(const std::string& key) {
    if (is_probed_) return has_conditional_writes_.load();
    const std::string probe_key = make_proposal_key(key);
    Status status;
    const auto is_transient = [&] {
      return absl::IsUnavailable(status) || absl::IsResourceExhausted(status);
    };
    for (int round = 0; round < kMaxProbeRoundCount && !absl::IsAlreadyExists(status); ++round) {
      RETURN_IF_ERROR(put_object(probe_key, ""));
      status = put_if_absent(probe_key, "");
      if (is_transient()) break;
    }
    delete_object(probe_key).IgnoreError();
    if (is_transient()) return status;
    has_conditional_writes_ = absl::IsAlreadyExists(status);
    is_probed_ = true;
    return absl::IsAlreadyExists(status);
  }

  using PartReader = std::function<Result<std::string>(std::uint64_t offset, std::uint64_t size)>;

  Result<pugi::xml_document> request_document(const S3Request& request, const char* root_name) {
    ASSIGN_OR_RETURN(const S3Response response, client_->send_request(request));
    pugi::xml_document document;
    if (document.load_string(response.body.c_str()) && document.child(root_name)) return document;
    return make_error(StatusCode::kUnavailable, "S3 {} key={}: response has no {} element",
                      request.method, request.key, root_name);
  }

  Status upload_object(const std::string& key, std::uint64_t size_bytes,
                       const PartReader& read_part) {
    const std::string full_key = key_prefix_ + key;
    if (size_bytes <= kPartBytes) {
      ASSIGN_OR_RETURN(const std::string bytes, read_part(0, size_bytes));
      return client_->send_request({"PUT", full_key, {}, bytes}).status();
    }
    const Deadline retry_deadline = Clock::now() + client_->get_retry_timeout();
    // The server forgets an upload whose completion succeeded, also if the response was lost.
    for (int attempt_count = 1;; ++attempt_count) {
      Status status = upload_multipart_object(full_key, size_bytes, read_part);
      if (!absl::IsAborted(status)) return status;
      ASSIGN_OR_RETURN(const bool is_stored, has_contents(key, size_bytes, read_part));
      if (is_stored) return {};
      if (attempt_count >= kMinMultipartAttemptCount && Clock::now() >= retry_deadline) {
        return absl::UnavailableError(status.message());
      }
    }
  }

  Result<bool> has_contents(const std::string& key, std::uint64_t size_bytes,
                            const PartReader& read_part) {
    const auto compare_part = [&](std::uint64_t offset, std::uint64_t size) -> Status {
      ASSIGN_OR_RETURN(const std::string stored, get_object_range(key, offset, size));
      ASSIGN_OR_RETURN(const std::string expected, read_part(offset, size));
      return stored == expected ? Status() : absl::DataLossError("the contents differ");
    };
    ASSIGN_OR_RETURN(const auto objects, list_objects(key));
    if (objects.empty() || objects[0].key != key || objects[0].size_bytes != size_bytes) {
      return false;
    }
    const Status status = transfer_parts(kDownloadThreadCount, size_bytes, compare_part);
    if (!absl::IsDataLoss(status)) RETURN_IF_ERROR(status);
    return status.ok();
  }

  Status upload_multipart_object(const std::string& full_key, std::uint64_t size_bytes,
                                 const PartReader& read_part) {
    ASSIGN_OR_RETURN(const auto document, request_document({"POST", full_key, {{"uploads", ""}}},
                                                           "InitiateMultipartUploadResult"));
    const std::string upload_id = document.document_element().child_value("UploadId");
    Status status = upload_parts(full_key, upload_id, size_bytes, read_part);
    if (!status.ok()) {
      client_->send_request({"DELETE", full_key, {{"uploadId", upload_id}}}).IgnoreError();
    }
    return status;
  }

  Status upload_parts(const std::string& full_key, const std::string& upload_id,
                      std::uint64_t size_bytes, const PartReader& read_part) {
    std::vector<std::string> etags((size_bytes + kPartBytes - 1) / kPartBytes);
    const auto upload_part = [&](std::uint64_t offset, std::uint64_t size) -> Status {
      const std::size_t index = offset / kPartBytes;
      ASSIGN_OR_RETURN(const std::string bytes, read_part(offset, size));
      const S3Request request{
          .method = "PUT",
          .key = full_key,
          .parameters = {{"partNumber", std::to_string(index + 1)}, {"uploadId", upload_id}},
          .body = bytes};
      ASSIGN_OR_RETURN(const S3Response response, client_->send_request(request));
      etags[index] = response.etag;
      return {};
    };
    RETURN_IF_ERROR(transfer_parts(kUploadThreadCount, size_bytes, upload_part));
    const std::string part_list = format_part_list(etags);
    const S3Request completion{.method = "POST",
                               .key = full_key,
                               .parameters = {{"uploadId", upload_id}},
                               .body = part_list,
                               .is_completion = true};
    return request_document(completion, "CompleteMultipartUploadResult").status();
  }

  const std::shared_ptr<S3Client> client_;
  const std::string bucket_url_;
  const std::string key_prefix_;
  std::atomic<bool> is_probed_ = false;
  std::atomic<bool> has_conditional_writes_ = false;
};

}  // namespace

Result<std::shared_ptr<ObjectStore>> open_s3_store(const StoreOptions& options) {
  ASSIGN_OR_RETURN(S3Location location, parse_s3_location(options));
  ASSIGN_OR_RETURN(S3Credentials credentials, read_s3_credentials(options.credentials_file));
  StoreOptions client_options = options;
  if (options.url.starts_with("https://")) {
    ASSIGN_OR_RETURN(client_options.ca_file, find_ca_bundle(options.ca_file));
  }
  auto client = std::make_shared<S3Client>(location.bucket_url, std::move(client_options),
                                           std::move(credentials));
  return std::make_shared<S3Store>(std::move(client), std::move(location));
}

}  // namespace kestrel::store
