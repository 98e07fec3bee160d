#pragma once

#include <vector>

#include "index/hot/row_matcher.h"

namespace kestrel::hot {

// Takes graph nodes to their rows. Each step is applied to a whole batch and prefetches for the
// next, so the caller should do other work between them. Borrows the matcher and the calling
// thread's buffer.
class CandidateQueue {
 public:
  explicit CandidateQueue(RowMatcher& matcher);

  void prefetch_node(std::uint32_t node_index) const;
  // Queues the node's vectors that may enter the result. `distance` is that of the node's own
  // vector. Returns the estimated distance of its nearest vector.
  float add_node(std::uint32_t node_index, float distance);
  void prefetch_rows() const;
  // Offers the rows of the queued vectors to the matcher, and empties the queue.
  void offer_rows();

  std::size_t get_member_count() const { return member_count_; }

 private:
  struct Candidate {
    VectorId vector_id;
    VectorRows rows;
    float max_score;
  };

  static std::vector<Candidate>& get_thread_buffer();
  float add_members(std::uint32_t node_index);
  void prefetch_fields(const Candidate& candidate) const;
  // Returns false if the vector has no row in the matcher's range.
  bool add_candidate(const Candidate& candidate);

  RowMatcher& matcher_;
  const IndexData& data_;
  std::vector<Candidate>& candidates_;
  std::size_t member_count_ = 0;
};

}  // namespace kestrel::hot
