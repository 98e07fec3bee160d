#pragma once

#include "base/lease.h"
#include "index/graph/bucket_queue.h"
#include "index/hot/row_matcher.h"

namespace kestrel::hot {

// Takes graph nodes to their rows. A vector waits in a priority queue until the caller expects few
// better ones, because most early candidates are displaced before anything needs their rows. It
// then passes a pipeline with one stage for each dependent cache miss. Borrows its arguments.
class CandidateQueue {
 public:
  // The caller issues `prefetches` between two steps.
  CandidateQueue(RowMatcher& matcher, simd::PrefetchBatch& prefetches);

  void prefetch_node(std::uint32_t node_index) const;
  // Queues the node's vectors that may enter the result. `distance` is that of the node's own
  // vector. Returns the estimated distance of its nearest vector.
  float add_node(std::uint32_t node_index, float distance);
  // Advances the pipeline, whose last stage offers rows to the matcher, and starts the best vectors
  // that may score `min_score`. Returns false if there was nothing to do. The caller should do
  // other work between two steps.
  bool run_step(float min_score);
  // Runs steps until no vector is left, and frees their slots.
  void offer_all_rows();

  std::size_t get_member_count() const { return member_count_; }

 private:
  // Up to kMembersPerEstimate consecutive vectors of one node. Their rows are usually adjacent, so
  // only the best one is prefetched.
  struct Candidate {
    simd::MemberFloats max_scores;  // -infinity for a lane without a vector or row.
    VectorId first_id;
    std::uint32_t best_lane;
    std::uint32_t best_row;
    float max_score;
  };
  struct Buffers {
    graph::BucketQueue queue;
    CountedVector<Candidate> queued;  // By slot.
    CountedVector<Candidate> started;
  };

  // Returns the highest score of a row whose 8-bit code has this cosine.
  float get_max_refined_cosine(float cosine) const;
  void clear_buffers();
  float add_members(std::uint32_t node_index);
  bool has_row_in_range(VectorRows rows) const;
  void add_candidate(const Candidate& candidate);
  void start_candidates(float min_score);
  void prefetch_fields(const Candidate& candidate) const;
  void offer_candidate(const Candidate& candidate);
  // Returns false if the filters reject the vector's only row.
  bool offer_vector(VectorId vector_id, float max_score);

  RowMatcher& matcher_;
  const IndexData& data_;
  simd::PrefetchBatch& prefetches_;
  Lease<Buffers> buffers_;
  // The indexes in Buffers::started at which the last three steps began to add, oldest first.
  std::array<std::uint32_t, 3> stage_begins_{};
  std::size_t member_count_ = 0;
};

}  // namespace kestrel::hot
