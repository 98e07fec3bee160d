/* Raft with the recovery and membership rules of src/roles/log/raft, on disks that can be rolled
 * back.
 *
 * Checked: each term has one leader, and each leader holds every entry committed in earlier terms.
 * Assumed: at any instant, at most LOSSES replicas have lost state and not yet recovered.
 *
 * Entries form a tree, and a log is named by its last entry. Entry 0 is committed, and replica 0
 * leads term 1. Votes and acknowledgements are sets that a restart of their sender does not clear,
 * which stands for messages that stay in flight. An entry can be delivered at any later time.
 * Snapshots are left to the simulator.
 *
 * A standby is a replica that is not a member, so a demotion is a removal, and a readmission is an
 * addition and a promotion. Timeouts are arbitrary: a leader may make any change at any time.
 *
 * spec/check_models.py sets the bounds N, TERMS, ENTRIES, CAMPAIGNS and RESTARTS, and the WEAK_*
 * macros, each of which removes one rule. */

/* In entry 0, the first VOTERS replicas vote, the next LEARNERS are learners, and the rest are
 * standbys. */
#ifndef VOTERS
#define VOTERS N
#endif
#ifndef LEARNERS
#define LEARNERS 0
#endif

/* The membership of the last CHANGEABLE replicas may change. They include all that do not vote. */
#ifndef CHANGEABLE
#define CHANGEABLE 0
#endif

/* The number of replicas that the operator has configured, demoted ones included. */
#ifndef CONFIGURED
#define CONFIGURED N
#endif
#define LOSSES ((CONFIGURED - 1) / 2)

/* With GROWTH, every entry admits or promotes the next replica, and the tolerated losses follow the
 * committed voters. Only rollbacks restart a replica, and with LATE_FAULTS only after the growth.
 * With CURRENT_FILES, cluster.toml lists all N replicas, and recovery polls those that the log
 * never names. Otherwise safety rests on the rule that a promotion which raises the tolerated
 * losses waits for every voter. */
#if defined(CURRENT_FILES) && !defined(WEAK_POLL_SKIPS_CONFIGURED_NODES)
#define RULE_FILE
#endif
#if defined(GROWTH) && !defined(CURRENT_FILES) && !defined(WEAK_GROWTH_SKIPS_VOTER)
#define RULE_GROWTH
#endif
/* With MARKER, a leader may store any committed entry as the commit marker. Recovery needs that
 * entry, and a sole voter promotes a learner only once the marker has reached its configuration. */
#ifdef MARKER
byte marker;
#endif
#if defined(MARKER) && !defined(WEAK_RECOVERY_IGNORES_MARKER)
#define HOLDS_MARKED_ENTRY HAS(prefix[last[self]], marker)
#else
#define HOLDS_MARKED_ENTRY true
#endif
#if defined(MARKER) && !defined(WEAK_GROWTH_IGNORES_MARKER)
#define IS_MARKER_CURRENT (COUNT(OWN_VOTERS) > 1 || HAS(prefix[marker], configuration_entry[last[self]]))
#else
#define IS_MARKER_CURRENT true
#endif
#ifdef GROWTH
byte committed_voters = (1 << VOTERS) - 1;
byte stored;  /* Replicas that acknowledged the newest configuration. A restart does not clear it. */
#define TOLERATED_LOSSES ((COUNT(committed_voters) - 1) / 2)
#else
#define TOLERATED_LOSSES LOSSES
#endif

/* With SEALED, the configuration of entry 0 is sealed: the next one has the same voters. Two
 * recovered voters of its four then end a recovery, once they have passed the terms that they knew.
 * Polls of every member are left out, to bound the search. */
#ifdef SEALED
byte recovered_answers[5];
byte fenced;  /* Recovering replicas that have raised their term for that purpose. */
#endif
#if defined(SEALED) && !defined(WEAK_REMOVAL_IGNORES_SEAL)
#define MAY_CHANGE_VOTERS (configuration_entry[last[self]] != 0)
#else
#define MAY_CHANGE_VOTERS true
#endif

/* With FENCED, the model checks a proposal that is not implemented, under which five replicas
 * demote two: see journal/log-during-zone-outage.md. Entry 1 has demoted the last DEMOTED replicas,
 * and entry 0 stands for an empty disk too.
 *
 * - Every election and commit takes three voters. Two may confirm a read or a rejoin.
 * - A candidate that counts demoted replicas, as after `kestrel recover-log`, first writes its term
 *   to the store. That is the fence.
 * - A confirmation by two, and a poll that omits a replica, count only with a log that holds an
 *   entry committed in the fence's term or later. A step that needs the store waits in an outage.
 *
 * The operator may force a recovery at any time, but not on a replica that has lost state. */
#ifdef FENCED
byte fence_term;
byte read_fence_term[5];  /* As of the replica's start, which is the earliest that it can read. */
byte confirmed;           /* Entries that a majority of the voters acknowledged in their term. */
#define FORCED_BIT 5      /* Marks the votes of a candidate that counts demoted replicas. */
#endif

/* An optional bound: only the first RESTARTABLE replicas restart. */
#ifndef RESTARTABLE
#define RESTARTABLE N
#endif

#define BIT(i) (1 << (i))
#define EVERYONE (BIT(N) - 1)
#define COUNT(s) ((s & 1) + (s >> 1 & 1) + (s >> 2 & 1) + (s >> 3 & 1) + (s >> 4 & 1))
#define HAS(s, i) ((s & BIT(i)) != 0)
#define OWN_VOTERS voters[last[self]]
#define IS_MAJORITY(s) (2 * COUNT((s & OWN_VOTERS)) > COUNT(OWN_VOTERS))
#if defined(FENCED) && !defined(WEAK_COMMIT_BY_TWO)
#define IS_COMMIT_QUORUM(s) (COUNT((s & OWN_VOTERS)) >= 3)
#else
#define IS_COMMIT_QUORUM(s) IS_MAJORITY(s)
#endif
#if defined(FENCED) && !defined(WEAK_ELECTION_BY_TWO)
#define IS_ELECTION_QUORUM(s) (COUNT((s & OWN_VOTERS)) >= 3)
#else
#define IS_ELECTION_QUORUM(s) IS_MAJORITY(s)
#endif
#define IS_CHANGEABLE(i) (i < N && i >= N - CHANGEABLE)
#define RANK(e) (entry_term[e] * 8 + e)  /* Orders logs by how up to date they are. */

byte entry_count = 1;
byte entry_term[5] = 1;
byte prefix[5] = 1;  /* The entry and those before it. */
byte acknowledgements[5];
byte committed = 1;            /* Entries committed in their own term. */
byte committed_prefix = 1;     /* Those and the entries before them. */
byte committed_terms = 2;
byte led_terms = 2;

/* The newest configuration in the log that ends with an entry. */
byte configuration_entry[5];
byte voters[5] = BIT(VOTERS) - 1;
byte members[5] = BIT(VOTERS + LEARNERS) - 1;
/* The members of the configuration before it. */
byte previous_members[5] = BIT(VOTERS + LEARNERS) - 1;

byte term[5] = 1;
byte last[5];
byte votes[5];                 /* Empty unless the replica is a candidate. */
byte leaders = 1;
byte voted = EVERYONE;         /* Replicas that cannot vote in their current term. */
byte recovering;
byte lost;
byte rejoin_entries[5];
byte answered[5];
byte required[5];              /* The highest RANK among the answers. */
byte campaign_count, restart_count;
byte restarted = 1;

/* Nobody else can commit the leader's entries by counting, so their sets are cleared for good. */
inline end_leadership() {
  for (index : 1 .. ENTRIES) {
    acknowledgements[index] =
        (HAS(leaders, self) && entry_term[index] == term[self] -> 0 : acknowledgements[index])
  }
  index = 0;
  leaders = leaders & ~BIT(self)
}

inline observe_term(new_term) {
  if
  :: new_term > term[self] ->
     end_leadership();
     term[self] = new_term;
     votes[self] = 0;
     voted = voted & ~BIT(self)
  :: else
  fi
}

#ifdef WEAK_RECOVERING_REPLICA_VOTES
#define MAY_VOTE true
#else
#define MAY_VOTE !HAS(recovering, self)
#endif

#ifdef WEAK_RECOVERING_REPLICA_COUNTS
#define COUNTED_BIT BIT(self)
#else
#define COUNTED_BIT (BIT(self) & ~recovering)
#endif

#if defined(WEAK_POLL_SKIPS_LEARNERS)
#define POLLED(e) (voters[e] | (previous_members[e] & ~members[e]))
#elif defined(WEAK_POLL_SKIPS_PREVIOUS_CONFIGURATION)
#define POLLED(e) members[e]
#elif defined(RULE_FILE)
#define POLLED(e) EVERYONE
#else
#define POLLED(e) (members[e] | previous_members[e])
#endif

#ifdef WEAK_POLL_MAJORITY
#define IS_POLL_COMPLETE IS_MAJORITY(answered[self])
#else
#define IS_POLL_COMPLETE ((POLLED(last[self]) & ~answered[self]) == 0)
#endif

#ifdef WEAK_CONCURRENT_CHANGES
#define IS_CONFIGURATION_COMMITTED true
#else
#define IS_CONFIGURATION_COMMITTED HAS(committed_prefix, configuration_entry[last[self]])
#endif

#ifdef WEAK_CHANGE_BEFORE_COMMIT_IN_TERM
#define HAS_COMMIT_IN_TERM true
#else
#define HAS_COMMIT_IN_TERM HAS(committed_terms, term[self])
#endif

/* Whether a majority of one voter fewer is still a majority of the configured replicas. */
#ifdef WEAK_DEMOTION_LOWERS_MAJORITY
#define MAY_LOSE_VOTER true
#elif defined(FENCED)
#define MAY_LOSE_VOTER (COUNT(OWN_VOTERS) > 3)
#else
#define MAY_LOSE_VOTER ((COUNT(OWN_VOTERS) - 1) / 2 >= CONFIGURED / 2)
#endif

#define MAY_APPEND (HAS(leaders, self) && entry_count <= ENTRIES)
#define MAY_CHANGE (MAY_APPEND && IS_CONFIGURATION_COMMITTED && HAS_COMMIT_IN_TERM)

inline extend_log() {
  entry_term[entry_count] = term[self];
  prefix[entry_count] = prefix[last[self]] | BIT(entry_count);
  acknowledgements[entry_count] = BIT(self);
  configuration_entry[entry_count] = configuration_entry[last[self]];
  voters[entry_count] = voters[last[self]];
  members[entry_count] = members[last[self]];
  previous_members[entry_count] = previous_members[last[self]];
  last[self] = entry_count;
  entry_count++
}

/* If `peer` is recovering, the entry is its rejoin entry. */
inline append_entry(peer) {
  MAY_APPEND && (peer == self || HAS(recovering, peer)) ->
  extend_log();
  rejoin_entries[peer] = rejoin_entries[peer] | (peer == self -> 0 : BIT(last[self]))
}

/* Appends a copy of the current configuration, which the caller may edit. */
inline append_configuration() {
  extend_log();
  configuration_entry[last[self]] = last[self];
  previous_members[last[self]] = members[last[self]];
#ifdef RULE_GROWTH
  stored = BIT(self)
#endif
}

#ifdef RULE_GROWTH
#define MAY_PROMOTE (COUNT(OWN_VOTERS) % 2 == 1 || (OWN_VOTERS & ~stored) == 0)
#else
#define MAY_PROMOTE true
#endif

#ifdef GROWTH
#define MAY_ADMIT(i) (BIT(i) == OWN_VOTERS + 1 && \
                      (!HAS(members[last[self]], i) || (MAY_PROMOTE && IS_MARKER_CURRENT)))
#else
#define MAY_ADMIT(i) true
#endif

/* Makes a standby a learner, or a learner a voter. */
inline admit_replica(peer) {
  MAY_CHANGE && IS_CHANGEABLE(peer) && !HAS(OWN_VOTERS, peer) && MAY_ADMIT(peer) ->
  append_configuration();
  OWN_VOTERS = OWN_VOTERS | (members[last[self]] & BIT(peer));
  members[last[self]] = members[last[self]] | BIT(peer)
}

inline remove_member(peer) {
  MAY_CHANGE && IS_CHANGEABLE(peer) && peer != self && HAS(members[last[self]], peer) &&
      MAY_CHANGE_VOTERS && (!HAS(OWN_VOTERS, peer) || MAY_LOSE_VOTER) ->
  append_configuration();
  OWN_VOTERS = OWN_VOTERS & ~BIT(peer);
  members[last[self]] = members[last[self]] & ~BIT(peer)
}

/* A poll starts again when the set of polled replicas changes. */
inline replace_log(e) {
  if
  :: HAS(recovering, self) && POLLED(e) != POLLED(last[self]) ->
     answered[self] = BIT(self);
     required[self] = 0
  :: else
  fi;
  last[self] = e
}

/* An optional bound that shortens the search for a violation: this replica accepts no entry. */
#ifndef LAGGING
#define LAGGING N
#endif

inline accept_entry(e) {
  self != LAGGING && e < entry_count && entry_term[e] >= term[self] ->
  observe_term(entry_term[e]);
  votes[self] = 0;
  if
  :: !HAS(prefix[last[self]], e) -> replace_log(e)
  :: else
  fi;
#ifdef RULE_GROWTH
  stored = stored | (e == entry_count - 1 && e == ENTRIES - 1 -> COUNTED_BIT & voters[e] : 0);
#endif
  acknowledgements[e] = (acknowledgements[e] == 0 -> 0 : acknowledgements[e] | COUNTED_BIT)
}

inline commit_entry(e) {
  e < entry_count && HAS(leaders, self) && entry_term[e] == term[self] &&
      IS_COMMIT_QUORUM(acknowledgements[e]) ->
  committed = committed | BIT(e);
#ifdef GROWTH
  committed_voters = committed_voters | voters[e];
#endif
  committed_prefix = committed_prefix | prefix[e];
  committed_terms = committed_terms | BIT(term[self]);
  acknowledgements[e] = 0
}

inline check_leader_log(e) {
  HAS(committed, e) && HAS(leaders, self) && entry_term[e] <= term[self] &&
      !HAS(prefix[last[self]], e) ->
  assert(false)
}

#ifdef FENCED
#define ELECTORATE(i) (HAS(votes[i], FORCED_BIT) -> EVERYONE : voters[last[i]])
#else
#define ELECTORATE(i) voters[last[i]]
#endif

inline grant_vote(peer) {
  peer < N && votes[peer] != 0 && HAS(ELECTORATE(peer), self) && MAY_VOTE &&
      RANK(last[peer]) >= RANK(last[self]) &&
      (term[peer] > term[self] || (term[peer] == term[self] && !HAS(voted, self))) ->
  observe_term(term[peer]);
  voted = voted | BIT(self);
  votes[peer] = votes[peer] | BIT(self)
}

#define MAY_POLL (HAS(recovering, self) && HAS(members[last[self]], self))

inline record_answer(peer) {
  observe_term(term[peer]);
  answered[self] = answered[self] | BIT(peer);
  required[self] = (RANK(last[peer]) > required[self] -> RANK(last[peer]) : required[self])
}

inline poll_peer(peer) {
  MAY_POLL && HAS(POLLED(last[self]), peer) && !HAS(answered[self], peer) -> record_answer(peer)
}

/* Abstracts the two poll rounds as one atomic read, to bound the search. */
inline poll_all_peers() {
  MAY_POLL && !IS_POLL_COMPLETE ->
  for (peer_index : 0 .. N - 1) {
    if
    :: peer_index != self && HAS(POLLED(last[self]), peer_index) -> record_answer(peer_index)
    :: else
    fi
  }
  peer_index = 0
}

#ifdef SEALED
#define HAS_RECOVERED_HALF (configuration_entry[last[self]] == 0 && COUNT(recovered_answers[self]) >= 2)
#define IS_HALF_COMPLETE (HAS(fenced, self) && HAS_RECOVERED_HALF)

inline poll_recovered_peer(peer) {
  peer < N && HAS(recovering, self) && !HAS(recovering, peer) &&
      (!HAS(fenced, self) || term[peer] >= term[self]) ->
  observe_term(term[peer]);
  recovered_answers[self] = recovered_answers[self] | BIT(peer);
  required[self] = (RANK(last[peer]) > required[self] -> RANK(last[peer]) : required[self])
}

inline receive_poll(peer) {
  HAS(fenced, peer) && term[peer] > term[self] -> observe_term(term[peer])
}

inline raise_term() {
  !HAS(fenced, self) && HAS_RECOVERED_HALF ->
#ifndef WEAK_HALF_KEEPS_TERM
  observe_term(term[self] + 1);
#endif
  fenced = fenced | BIT(self);
  recovered_answers[self] = 0
}

#define FORGET_HALF recovered_answers[self] = 0; fenced = fenced & ~BIT(self);
#else
#define IS_HALF_COMPLETE false
#define FORGET_HALF
#endif

#ifdef FENCED
#define HOLDS_COMMIT(e, t) (HAS((committed & prefix[last[self]]), e) && entry_term[e] >= t)
#define PASSES_FENCE(t) \
  (t == 0 || HOLDS_COMMIT(2, t) || HOLDS_COMMIT(3, t) || HOLDS_COMMIT(4, t))

#ifdef WEAK_REJOIN_IGNORES_FENCE
#define READMITTING_ENTRIES (committed | confirmed)
#else
#define READMITTING_ENTRIES (committed | (PASSES_FENCE(read_fence_term[self]) -> confirmed : 0))
#endif

#ifdef WEAK_POLL_IGNORES_FENCE
#define IS_POLL_TRUSTED true
#else
#define IS_POLL_TRUSTED (POLLED(last[self]) == EVERYONE || PASSES_FENCE(read_fence_term[self]))
#endif

#ifdef WEAK_READ_IGNORES_FENCE
#define MAY_READ_WITH_TWO true
#else
#define MAY_READ_WITH_TWO PASSES_FENCE(fence_term)
#endif

#define MAY_FORCE_RECOVERY !HAS(lost, self)
#else
#define READMITTING_ENTRIES committed
#define IS_POLL_TRUSTED true
#define MAY_FORCE_RECOVERY false
#endif

/* Committing entry `e` also commits the rejoin entries before it. */
inline end_recovery(e) {
  HAS(recovering, self) &&
      ((HAS((READMITTING_ENTRIES & prefix[last[self]]), e) && (prefix[e] & rejoin_entries[self])) ||
       (HAS(members[last[self]], self) && (IS_POLL_COMPLETE || IS_HALF_COMPLETE) &&
        RANK(last[self]) >= required[self] && HOLDS_MARKED_ENTRY && IS_POLL_TRUSTED) ||
       MAY_FORCE_RECOVERY) ->
  FORGET_HALF
#ifdef FENCED
  read_fence_term[self] = 0;
#endif
  recovering = recovering & ~BIT(self);
  lost = lost & ~BIT(self);
#ifndef WEAK_VOTE_IN_RECOVERY_TERM
  voted = voted | BIT(self);
#endif
  rejoin_entries[self] = 0;
  answered[self] = 0;
  required[self] = 0
}

inline copy_log(peer) {
  peer < N && HAS(recovering, self) && RANK(last[peer]) > RANK(last[self]) ->
  observe_term(term[peer]);
  replace_log(last[peer])
}

/* The followers that always vote are interchangeable, so they first restart in index order. */
#ifdef LATE_FAULTS
#define IS_FAULT_ALLOWED (committed_voters == EVERYONE)
#else
#define IS_FAULT_ALLOWED true
#endif
#ifdef FENCED
#define IS_DISTINCT(i) (i >= 3)  /* These lack entry 1. */
#else
#define IS_DISTINCT(i) IS_CHANGEABLE(i)
#endif
#define MAY_RESTART \
  (IS_FAULT_ALLOWED && restart_count < RESTARTS && \
   (self <= restarted || IS_DISTINCT(self)) && self < RESTARTABLE)

inline restart_replica() {
  restart_count++;
  FORGET_HALF
#ifdef FENCED
  read_fence_term[self] = fence_term;
#endif
  restarted = (self == restarted -> self + 1 : restarted);
  recovering = recovering | BIT(self);
  end_leadership();
  voted = voted & ~BIT(self);
  votes[self] = 0;
  rejoin_entries[self] = 0;
  /* The implementation polls twice and compares incarnations. The effect, modelled here, is that a
   * round is void if a member restarts before it answers. */
  for (index : 0 .. N - 1) {
    if
#ifdef WEAK_SINGLE_POLL_ROUND
    :: index == self ->
#else
    :: index == self ||
           (HAS(recovering, index) && HAS((POLLED(last[index]) & ~answered[index]), self)) ->
#endif
       answered[index] = BIT(index);
       required[index] = 0
    :: else
    fi
  }
  index = 0
}

inline roll_back_disk(e) {
  MAY_RESTART && HAS(prefix[last[self]], e) && COUNT((lost | BIT(self))) <= TOLERATED_LOSSES &&
      (e != last[self] || entry_term[e] != term[self]) ->
  restart_replica();
#if RESTARTS > LOSSES || defined(FENCED) || (defined(GROWTH) && !defined(LATE_FAULTS))
  lost = lost | BIT(self);
#endif
  last[self] = e;
  term[self] = entry_term[e]
}

/* A restart also ends a leadership, so resignation is modelled only where there is none. */
#define MAY_CAMPAIGN \
  (IS_FAULT_ALLOWED && !HAS(recovering, self) && (RESTARTS == 0 || !HAS(leaders, self)) && \
   term[self] < TERMS && campaign_count < CAMPAIGNS)

inline start_campaign() {
  end_leadership();
  campaign_count++;
  term[self]++;
  voted = voted | BIT(self);
  votes[self] = BIT(self)
}

inline become_leader() {
  assert(!HAS(led_terms, term[self]));
  led_terms = led_terms | BIT(term[self]);
  leaders = leaders | BIT(self);
  votes[self] = 0
}

#ifdef FENCED
inline write_fence() {
  fence_term = (term[self] > fence_term -> term[self] : fence_term)
}

inline start_forced_campaign() {
  MAY_CAMPAIGN && OWN_VOTERS != EVERYONE ->
  start_campaign();
#if !defined(WEAK_FORCE_WITHOUT_STORE) && !defined(WEAK_FENCE_AFTER_VOTES)
  write_fence();
#endif
  votes[self] = votes[self] | BIT(FORCED_BIT)
}

inline win_forced_election() {
  HAS(votes[self], FORCED_BIT) && COUNT(votes[self]) >= 3 && !IS_ELECTION_QUORUM(votes[self]) &&
      entry_count <= ENTRIES ->
#ifdef WEAK_FENCE_AFTER_VOTES
  write_fence();
#endif
  become_leader();
  append_configuration();
  OWN_VOTERS = EVERYONE;
  members[last[self]] = EVERYONE
}

inline confirm_entry(e) {
  e < entry_count && HAS(leaders, self) && entry_term[e] == term[self] && COUNT(OWN_VOTERS) == 3 &&
      IS_MAJORITY(acknowledgements[e]) && (prefix[e] & (rejoin_entries[0] | rejoin_entries[1] |
      rejoin_entries[2] | rejoin_entries[3] | rejoin_entries[4])) ->
  confirmed = confirmed | BIT(e)
}

/* A read is confirmed by replicas that, when it began, were recovered and in no later term. It
 * must reflect every entry that was committed by then. */
#define FOLLOWER_BIT(i) (term[i] <= term[self] -> BIT(i) : 0)
#define FOLLOWERS ((FOLLOWER_BIT(0) | FOLLOWER_BIT(1) | FOLLOWER_BIT(2) | FOLLOWER_BIT(3) | \
                    FOLLOWER_BIT(4)) & ~recovering)

inline check_read() {
  HAS(leaders, self) && (committed & ~prefix[last[self]]) != 0 && HAS_COMMIT_IN_TERM &&
      (IS_COMMIT_QUORUM(FOLLOWERS) || (IS_MAJORITY(FOLLOWERS) && MAY_READ_WITH_TWO)) ->
  assert(false)
}

#define IS_INITIALIZED (entry_count > 1)
#else
#define IS_INITIALIZED true
#endif

#define ANY_OF_FIVE(step) \
  d_step { step(0) } :: d_step { step(1) } :: d_step { step(2) } :: d_step { step(3) } \
  :: d_step { step(4) }

active [N] proctype replica() provided (IS_INITIALIZED) {
  byte self = _pid;
  byte index, peer_index;
end:
  do
  :: ANY_OF_FIVE(check_leader_log)
#ifdef GROWTH
  :: ANY_OF_FIVE(admit_replica)
#else
  :: ANY_OF_FIVE(append_entry)
#endif
#if CHANGEABLE > 0 && !defined(GROWTH)
  :: ANY_OF_FIVE(admit_replica)
  :: ANY_OF_FIVE(remove_member)
  :: d_step {
       MAY_CHANGE && (previous_members[last[self]] & ~members[last[self]]) != 0 ->
       append_configuration()
     }
#endif
  :: ANY_OF_FIVE(accept_entry)
  :: ANY_OF_FIVE(commit_entry)
  :: ANY_OF_FIVE(grant_vote)
#if defined(FENCED)
  :: d_step { poll_all_peers() }
#elif !defined(SEALED)
  :: ANY_OF_FIVE(poll_peer)
#else
  :: ANY_OF_FIVE(poll_recovered_peer)
  :: ANY_OF_FIVE(receive_poll)
  :: d_step { raise_term() }
  :: d_step { CHANGEABLE > 0 && MAY_CHANGE && configuration_entry[last[self]] == 0 -> append_configuration() }
#endif
#ifdef MARKER
  :: d_step { HAS(leaders, self) && HAS(committed, last[self]) -> marker = last[self] }
#endif
  :: ANY_OF_FIVE(copy_log)
  :: ANY_OF_FIVE(end_recovery)
  :: ANY_OF_FIVE(roll_back_disk)
#ifndef GROWTH
  :: d_step { MAY_RESTART -> restart_replica() }
#endif
  :: d_step { MAY_CAMPAIGN && HAS(OWN_VOTERS, self) -> start_campaign() }
  :: d_step { IS_ELECTION_QUORUM(votes[self]) -> become_leader() }
#ifdef FENCED
  :: d_step { start_forced_campaign() }
  :: d_step { win_forced_election() }
  :: ANY_OF_FIVE(confirm_entry)
  :: d_step { check_read() }
#endif
  od
}

#ifdef FENCED
/* Commits entry 1 on the first three replicas. */
init {
  byte self;
  d_step {
    append_configuration();
    OWN_VOTERS = EVERYONE >> DEMOTED;
    members[1] = OWN_VOTERS;
    previous_members[1] = OWN_VOTERS;
    acknowledgements[1] = 0;
    committed = prefix[1];
    committed_prefix = prefix[1];
    last[1] = 1;
    last[2] = 1
  }
end:
  false
}
#endif
