// Runs one kind of search for the queries of a class, and prints a row of its results and costs.
#pragma once

#include "cells/benchmark/query_classes.h"

namespace kestrel::cells {

// Thread-safe. Adds the query's hits to the collector.
using CaseSearch = std::function<SetCounts(std::size_t case_index, index::HitCollector& hits)>;

struct MeasurementOptions {
  std::size_t thread_count = 1;
  std::size_t max_query_count = SIZE_MAX;
  // The first queries, which are timed on one thread after the caches were flushed, as other
  // partitions' searches would. With 0, the time is that of all queries, without flushing.
  std::size_t timed_count = 0;
};

void print_header();

// `hits` holds the initial hits of each case. Returns the final ones.
std::vector<index::HitCollector> measure_class(const std::string& label,
                                               const dataset::Dataset& data,
                                               const QueryClass& query_class,
                                               const CaseSearch& search,
                                               std::vector<index::HitCollector> hits,
                                               const MeasurementOptions& options);

// Prints the rates at which one thread reads memory that is not cached.
void measure_bandwidth();

}  // namespace kestrel::cells
