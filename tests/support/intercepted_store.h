#pragma once

#include <atomic>
#include <functional>

#include "io/store/object_store.h"

namespace kestrel {

// Runs `action` once, before the first operation on a key that contains `key_part`. That has the
// effect of a caller that stalls there while `action` happens.
class InterceptedStore final : public store::ObjectStore {
 public:
  InterceptedStore(std::shared_ptr<ObjectStore> store, std::string key_part,
                   std::function<void()> action)
      : store_(std::move(store)), key_part_(std::move(key_part)), action_(std::move(action)) {}

  Status put_object(const std::string& key, std::string_view bytes) override {
    return intercept_key(key).put_object(key, bytes);
  }
  Status create_object(const std::string& key, std::string_view bytes) override {
    return intercept_key(key).create_object(key, bytes);
  }
  Result<std::string> get_object(const std::string& key) override {
    return intercept_key(key).get_object(key);
  }
  Result<std::string> get_object_range(const std::string& key, std::uint64_t offset,
                                       std::uint64_t size) override {
    return intercept_key(key).get_object_range(key, offset, size);
  }
  Result<store::ObjectDigest> upload_file(const std::string& key, const Path& source) override {
    return intercept_key(key).upload_file(key, source);
  }
  Result<std::vector<store::ObjectInfo>> list_objects(const std::string& prefix) override {
    return intercept_key(prefix).list_objects(prefix);
  }
  Status delete_object(const std::string& key) override {
    return intercept_key(key).delete_object(key);
  }
  Status sync_object(const std::string& key) override { return store_->sync_object(key); }
  std::string get_url() const override { return store_->get_url(); }
  std::shared_ptr<ObjectStore> open_ancestor(std::size_t level_count) const override {
    return store_->open_ancestor(level_count);
  }

 private:
  ObjectStore& intercept_key(const std::string& key) {
    if (key.find(key_part_) != std::string::npos && !has_run_.exchange(true)) action_();
    return *store_;
  }

  const std::shared_ptr<ObjectStore> store_;
  const std::string key_part_;
  const std::function<void()> action_;
  std::atomic<bool> has_run_ = false;
};

}  // namespace kestrel
