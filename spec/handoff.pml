/* Tier handoff for one image that is uploaded, replaced and deleted, with a cold rewrite (a split,
 * merge or rebuild) competing for the same partition.
 *
 * Checked: when both tiers answer a query, exactly the copy that is live at the read position is
 * returned, by exactly one tier; and the hot node holds every position above the watermark.
 *
 * Two controllers and a builder act on arbitrarily old manifests, and the gateway and the nodes lag
 * the log independently. A crash is an unbounded delay or a dropped step.
 *
 * spec/check_models.py sets the bounds POSITIONS and ATTEMPTS, and the WEAK_* macros, each of which
 * removes one rule. */

#define HANDOFF 0
#define REWRITE 1

/* Covers positions up to `through`. `row` is the position of its copy of the image, or 0. */
typedef Segment { byte through; byte reflected; byte row }
typedef Job { byte attempt; byte through; bool is_built; Segment output }

byte log_end;
bool is_upload[POSITIONS + 1];  /* Every write masks the copies before it. */

byte watermark;
Segment cold;
Job jobs[2];
byte attempt_count;
/* Whether each controller's copy has the current manifest version. */
bool is_current[2];

byte hot_applied, cold_applied;
byte hot_after;                 /* The hot node has freed the positions up to here. */

#define LIVE_ROW(position) (is_upload[position] -> position : 0)

inline copy_segment(target, source) {
  target.through = source.through;
  target.reflected = source.reflected;
  target.row = source.row
}

inline clear_segment(target) {
  target.through = 0;
  target.reflected = 0;
  target.row = 0
}

inline advance_version() {
  is_current[0] = false;
  is_current[1] = false
}

#ifdef WEAK_CONCURRENT_COLD_JOBS
#define MAY_START(kind) (attempt_count < ATTEMPTS)
#else
#define MAY_START(kind) (attempt_count < ATTEMPTS && jobs[1 - kind].attempt == 0)
#endif

/* Starts a job, or replaces it and so abandons its attempt. */
inline start_job(kind, position) {
  attempt_count++;
  jobs[kind].attempt = attempt_count;
  jobs[kind].through = position;
  jobs[kind].is_built = false;
  clear_segment(jobs[kind].output);
  advance_version()
}

inline plan_commit(job) {
  jobs[job].is_built ->
  kind = job;
  planned_watermark = (job == HANDOFF -> jobs[job].through : watermark);
  copy_segment(planned, jobs[job].output);
  is_current[_pid] = true
}

active [2] proctype controller() {
  bit kind;
  byte planned_watermark;
  Segment planned;
end:
  do
  :: d_step { MAY_START(HANDOFF) && watermark < log_end -> start_job(HANDOFF, watermark + 1) }
  :: d_step { MAY_START(HANDOFF) && watermark < log_end -> start_job(HANDOFF, log_end) }
  :: d_step { MAY_START(REWRITE) && watermark > 0 -> start_job(REWRITE, watermark) }
  :: d_step { plan_commit(HANDOFF) }
  :: d_step { plan_commit(REWRITE) }
  :: d_step {
#ifdef WEAK_UNCONDITIONAL_COMMIT
       planned_watermark > 0 ->
#else
       is_current[_pid] ->
#endif
       watermark = planned_watermark;
       copy_segment(cold, planned);
       jobs[kind].attempt = 0;
       jobs[kind].is_built = false;
       planned_watermark = 0;
       clear_segment(planned);
       advance_version()
     }
  od
}

inline build_segment(job) {
  jobs[job].attempt != 0 && !jobs[job].is_built ->
  kind = job;
  attempt = jobs[job].attempt;
  built.through = jobs[job].through;
  built.reflected = log_end;
  built.row = (log_end <= built.through -> LIVE_ROW(log_end) : 0)
}

active proctype builder() {
  bit kind;
  byte attempt;
  Segment built;
end:
  do
  :: d_step { build_segment(HANDOFF) }
  :: d_step { build_segment(REWRITE) }
  :: d_step {
#ifdef WEAK_STALE_ATTEMPT_ACCEPTED
       attempt != 0 && jobs[kind].attempt != 0 ->
#else
       attempt != 0 && jobs[kind].attempt == attempt ->
#endif
       copy_segment(jobs[kind].output, built);
       jobs[kind].is_built = true;
       attempt = 0;
       clear_segment(built);
       advance_version()
     }
  od
}

active proctype log_and_nodes() {
end:
  do
  :: d_step { log_end < POSITIONS -> log_end++; is_upload[log_end] = true }
  :: d_step { log_end < POSITIONS -> log_end++ }
  :: d_step { hot_applied < log_end -> hot_applied++ }
  :: d_step { cold_applied < log_end -> cold_applied++ }
#ifdef WEAK_FREE_BEFORE_COMMIT
  :: d_step { jobs[HANDOFF].is_built -> hot_after = jobs[HANDOFF].through }
#else
  :: d_step { hot_after < watermark -> hot_after = watermark }
#endif
  :: d_step { hot_after > watermark -> assert(false) }
  od
}

#ifdef WEAK_NO_READ_POSITION
#define VIEW(applied) applied
#else
#define VIEW(applied) read_position
#endif

#ifdef WEAK_NO_WATERMARK_FILTER
#define HOT_FILTER 0
#else
#define HOT_FILTER pinned_watermark
#endif

#ifdef WEAK_FREED_RANGE_ANSWERED
#define HOLDS_RANGE true
#else
#define HOLDS_RANGE (hot_after <= pinned_watermark)
#endif

#ifdef WEAK_LAGGING_NODE_ANSWERS
#define COLD_IS_READY true
#define COLD_VIEW (cold_applied < read_position -> cold_applied : read_position)
#else
#define COLD_IS_READY (cold_applied >= read_position)
#define COLD_VIEW VIEW(cold_applied)
#endif

/* A node that cannot answer blocks the query, which stands for a range reported as not covered. */
active proctype query() {
  byte pinned_watermark, read_position, hot_row, cold_row;
  Segment pinned;
  d_step {
    pinned_watermark = watermark;
    copy_segment(pinned, cold);
#ifdef WEAK_READ_BEFORE_REFLECTED_POSITION
    read_position = watermark
#else
    read_position = (cold.reflected > watermark -> cold.reflected : watermark)
#endif
  }
end_hot:
  do
  :: d_step { read_position < log_end -> read_position++ }
  :: atomic {
       hot_applied >= read_position && HOLDS_RANGE ->
       hot_row = LIVE_ROW(VIEW(hot_applied));
       hot_row = (hot_row > HOT_FILTER && hot_row > hot_after -> hot_row : 0);
       break
     }
  od;
end_cold:
  atomic {
    COLD_IS_READY ->
    cold_row = (COLD_VIEW > pinned.reflected -> 0 : pinned.row);
    assert(hot_row == 0 || cold_row == 0);
    assert(hot_row + cold_row == LIVE_ROW(read_position))
  }
}
