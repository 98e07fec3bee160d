/* Can a leaderless recovery end with an outdated configuration, after any number of membership
 * changes?
 *
 * This abstracts spec/recovery.pml: there is one history, a change commits atomically on any
 * majority, and the two poll rounds are one atomic read. Elections and uncommitted entries are left
 * to that model. The search selects one configuration as the outdated one, and keeps one bit per
 * replica: whether its log extends beyond that configuration. An empty disk, an old disk and a
 * partial copy after a restart all clear the bit, so the number of changes needs no bound.
 *
 * Assumed: at any instant only a minority of the configured voters have lost state.
 *
 * RULE_GROWTH       A promotion that raises the tolerated losses waits until every voter and
 *                   demoted replica has stored the newest configuration.
 * RULE_FILE         A recovering replica waits for each log node of its cluster.toml that its log
 *                   never mentions. It applies with CURRENT_FILES.
 * RULE_VETO         Meanwhile its poll answers do not count.
 * CURRENT_FILES     The voters that lost state have the current cluster.toml.
 * REMOVED_RETURN    Removed replicas run again, with any disk and an old file.
 * NAMES_REUSED      A removed name may be added again.
 * MARKER            Recovery needs the commit marker, unless the recovered voters are a majority, or
 *                   half of a sealed configuration. No addition or removal follows one that the
 *                   marker lacks. Its reads and writes can fail for any time.
 * MIN_VOTERS        The lowest voter count that a removal leaves. */

#ifndef WEAK_GROWTH_SKIPS_VOTER
#define RULE_GROWTH
#endif
#if defined(CURRENT_FILES) && !defined(WEAK_POLL_SKIPS_CONFIGURED_NODES)
#define RULE_FILE
#endif
#ifndef WEAK_BLOCKED_ANSWER_COUNTS
#define RULE_VETO
#endif

#define BIT(i) (1 << (i))
#define HAS(s, i) (((s) & BIT(i)) != 0)
#define COUNT(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1) + \
                  ((s) >> 5 & 1) + ((s) >> 6 & 1))
#define CONFIGURED (voters | demoted)
#define TOLERATED(s) ((COUNT(s) - 1) / 2)
#define IS_WITHIN_LOSS_BOUND(l, s) (COUNT((l) & ((s) | leaving)) <= TOLERATED(s))

byte voters = BIT(VOTERS) - 1;
byte members = BIT(VOTERS) - 1;
byte previous_members = BIT(VOTERS) - 1;
byte demoted;
byte mentioned = BIT(VOTERS) - 1;
byte lost;
byte leaving;  /* A replica whose removal is not committed yet. */

/* The selected configuration. stale_polled is 0 until one is selected. */
byte stale_polled, stale_voters, stale_mentioned;
byte ahead;             /* Replicas that hold a later configuration. */
bool is_superseded;     /* A later configuration is committed. */
bool is_commit_pending; /* The newest configuration waits for a majority. */

#ifdef MARKER
bool is_resizing_unmarked;
bool is_marker_ahead;   /* It shows that the selected configuration is superseded. */
bool is_stale_sealed;
byte once_ahead;        /* With an outdated log, these have restarted, so they are recovering. */
#define RECORD_RESIZING(is_resized) is_resizing_unmarked = is_resizing_unmarked || (is_resized);
#define RECORD_AHEAD ; once_ahead = once_ahead | (ahead & stale_voters)
#else
#define RECORD_RESIZING(is_resized)
#define RECORD_AHEAD
#endif
#if defined(MARKER) && !defined(WEAK_RESIZING_IGNORES_MARKER)
#define MAY_RESIZE (!is_resizing_unmarked)
#else
#define MAY_RESIZE true
#endif

#define MAY_CHANGE (!is_commit_pending && 2 * COUNT(voters & ~lost) > COUNT(voters))
#define REMOVED (mentioned & ~members & ~demoted & ~leaving)

inline append_configuration() {
  previous_members = members;
  is_commit_pending = (stale_polled != 0)
}

#ifdef NAMES_REUSED
#define MAY_JOIN(i) (!HAS(members, i) && (HAS(mentioned, i) || BIT(i) == mentioned + 1))
#else
#define MAY_JOIN(i) (!HAS(members, i) && (HAS(demoted, i) || BIT(i) == mentioned + 1))
#endif

/* A standby becomes a learner after its recovery, so it holds the newest configuration. */
inline add_learner(i) {
  i < N && MAY_CHANGE && MAY_JOIN(i) && COUNT(members | demoted | BIT(i)) <= MAX_REPLICAS ->
  append_configuration();
  members = members | BIT(i);
  mentioned = mentioned | BIT(i);
  lost = lost & ~BIT(i);
  ahead = ahead | (is_superseded -> BIT(i) : 0)
  RECORD_AHEAD
}

#ifdef RULE_GROWTH
#define MAY_PROMOTE(i) (TOLERATED(CONFIGURED | BIT(i)) == TOLERATED(CONFIGURED) || \
                        ((CONFIGURED & lost) == 0 && (!is_superseded || (CONFIGURED & ~ahead) == 0)))
#else
#define MAY_PROMOTE(i) true
#endif

inline promote_learner(i) {
  MAY_CHANGE && HAS(members & ~voters & ~lost, i) && MAY_PROMOTE(i) &&
      (MAY_RESIZE || HAS(demoted, i)) ->
  RECORD_RESIZING(!HAS(demoted, i))
  append_configuration();
  voters = voters | BIT(i);
  demoted = demoted & ~BIT(i)
}

#define KEEPS_MAJORITY(v, d) (COUNT(v) / 2 == COUNT((v) | (d)) / 2)

inline remove_replica(i) {
  MAY_CHANGE && HAS(members | demoted, i) && (MAY_RESIZE || !HAS(CONFIGURED, i)) &&
      COUNT(lost & (CONFIGURED | BIT(i))) <= TOLERATED(CONFIGURED & ~BIT(i)) &&
      (!HAS(voters, i) || (COUNT(voters) > MIN_VOTERS && KEEPS_MAJORITY(voters & ~BIT(i), demoted))) ->
  RECORD_RESIZING(HAS(CONFIGURED, i))
  append_configuration();
  voters = voters & ~BIT(i);
  members = members & ~BIT(i);
  demoted = demoted & ~BIT(i);
  leaving = (is_commit_pending -> BIT(i) : 0)
}

inline demote_voter(i) {
  MAY_CHANGE && HAS(voters, i) && COUNT(voters) > 4 && KEEPS_MAJORITY(voters & ~BIT(i), demoted | BIT(i)) ->
  append_configuration();
  voters = voters & ~BIT(i);
  members = members & ~BIT(i);
  demoted = demoted | BIT(i)
}

inline replicate_log(i) {
  HAS(members | demoted, i) && !HAS(ahead | lost, i) && (is_superseded || is_commit_pending) ->
  ahead = ahead | BIT(i)
  RECORD_AHEAD
}

inline lose_disk(i) {
  stale_polled != 0 && HAS(members | demoted, i) && !HAS(lost, i) &&
      IS_WITHIN_LOSS_BOUND(lost | BIT(i), CONFIGURED) && (!is_commit_pending || is_superseded) ->
  lost = lost | BIT(i);
  ahead = ahead & ~BIT(i)
}

inline recover_correctly(i) {
  HAS(lost, i) ->
  lost = lost & ~BIT(i);
  ahead = ahead | (is_superseded -> BIT(i) : 0)
  RECORD_AHEAD
}

/* A removed replica is stopped, or answers with an old or empty log. */
#ifdef REMOVED_RETURN
#define OUTDATED (~ahead | REMOVED)
#else
#define OUTDATED (~ahead & ~REMOVED)
#endif

/* The replicas of the outdated configuration that learn of a later log through their file. */
#ifdef RULE_FILE
#define INFORMED (((CONFIGURED | leaving) & ~stale_mentioned & ahead) != 0 -> lost & stale_polled : 0)
#else
#define INFORMED 0
#endif

#ifdef RULE_VETO
#define MAY_ELECT (INFORMED == 0)
#else
#define MAY_ELECT (2 * COUNT(stale_voters & ~INFORMED) > COUNT(stale_voters))
#endif

#define RECOVERED_COUNT COUNT(stale_voters & ~once_ahead)
#if !defined(MARKER)
#define IS_UNPROTECTED ((stale_polled & lost & CONFIGURED) != 0)
#elif defined(WEAK_RECOVERY_SKIPS_UNREADABLE_MARKER)
#define IS_UNPROTECTED true
#elif defined(WEAK_HALF_SKIPS_MARKER)
#define IS_UNPROTECTED (!is_marker_ahead || 2 * RECOVERED_COUNT >= COUNT(stale_voters))
#else
#define IS_UNPROTECTED (!is_marker_ahead || 2 * RECOVERED_COUNT + is_stale_sealed > COUNT(stale_voters))
#endif

#define ANY_REPLICA(step) \
  d_step { step(0) } :: d_step { step(1) } :: d_step { step(2) } :: d_step { step(3) } \
  :: d_step { step(4) } :: d_step { step(5) } :: d_step { step(6) }

active proctype cluster() {
end:
  do
  :: ANY_REPLICA(add_learner)
  :: ANY_REPLICA(promote_learner)
  :: ANY_REPLICA(remove_replica)
  :: ANY_REPLICA(demote_voter)
  :: d_step { MAY_CHANGE && (previous_members & ~members) != 0 -> append_configuration() }
  :: d_step {
       stale_polled == 0 ->
       stale_polled = members | previous_members;
       stale_voters = voters;
#ifdef RULE_FILE
       stale_mentioned = mentioned
#endif
     }
#ifdef MARKER
  :: d_step {
       stale_polled == 0 && COUNT(voters) == 4 && (members | demoted) == voters ->
       stale_polled = members | previous_members;
       stale_voters = voters;
       is_stale_sealed = true;
       append_configuration()
     }
  :: d_step { !is_commit_pending -> is_resizing_unmarked = false; is_marker_ahead = is_superseded }
#endif
  :: ANY_REPLICA(replicate_log)
  :: d_step {
       is_commit_pending && 2 * COUNT(voters & ahead) > COUNT(voters) ->
       is_commit_pending = false;
       lost = lost & ~leaving;
       leaving = 0;
       is_superseded = true
     }
  :: ANY_REPLICA(lose_disk)
  :: ANY_REPLICA(recover_correctly)
  /* The poll of an outdated configuration completes. Without the marker, that is excluded only if it
   * includes the answer of a current voter that lost state. */
  :: d_step {
       is_superseded && (stale_polled & ~OUTDATED) == 0 && IS_UNPROTECTED && MAY_ELECT ->
       assert(false)
     }
  od
}
