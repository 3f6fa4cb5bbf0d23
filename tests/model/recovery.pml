/*
 * The commit log's recovery rule (src/log/quorum.h, recovery.cpp and raft.cpp), for a fixed set of
 * voters. It checks that a term has one leader, and that no leader lacks an entry that is or will
 * be committed in an earlier term. check.sh runs it.
 *
 * The model allows more than the code does, which keeps it small:
 * - Candidates and leaders have no body. Any log may stand in any later term, a ballot may be won
 *   however long after its votes were cast, and a leader appends for ever. That covers every
 *   delayed message and every paused or crashed leader.
 * - Every entry names the incarnations that are current when it is made.
 * - A member knows at once of every commit in its term or before, and is sound as soon as it may be.
 * - The wide quorum may always be used, and sound members count in it. So a power cut, which only
 *   makes members doubtful, allows nothing new and needs no step of its own.
 * - A disk that goes back goes all the way, since a member that remembers less agrees to more.
 * - There is no pre-vote, and no giving way to a better log or mark outside the quorum.
 * It leaves out changes of membership, and followers that hold only part of a new leader's older
 * entries. The simulator covers those.
 */

#ifndef MEMBERS
#define MEMBERS 3
#endif
#ifndef BALLOTS
#define BALLOTS 2
#endif
#ifndef ENTRIES
#define ENTRIES 4 /* At most 7, so that a set of them fits a byte. */
#endif
#ifndef FAULTS
#define FAULTS 2
#endif

#define MAJORITY (MEMBERS / 2 + 1)
#ifdef WEAK_PLAIN_MAJORITY
#define WIDE_QUORUM MAJORITY
#else
#define WIDE_QUORUM (MAJORITY + 1)
#endif
#ifdef WEAK_TWO_HIDDEN_ROLLBACKS
#define HIDDEN_ROLLBACKS 2
#else
#define HIDDEN_ROLLBACKS (MEMBERS - MAJORITY)
#endif
#ifdef WEAK_SOME_LEFT_OUT
#define MUST_ANSWER WIDE_QUORUM
#else
#define MUST_ANSWER (WIDE_QUORUM > MAJORITY -> MEMBERS : MAJORITY)
#endif

#define BLANK 0
#define DOUBTFUL 1
#define SOUND 2
#define BIT(n) (1 << (n))

/* Entries are numbered as they are made, and a log is named by its last one. 0 is the empty log. */
byte entries = 1;
byte entry_term[ENTRIES + 1];
byte prefix[ENTRIES + 1]; /* The set of entries in the log that ends here. */
byte chosen;              /* Synced by a quorum in their own term, which commits them and their prefixes. */
#define POSITION(log) (entry_term[log] * 8 + (log))

byte ballots;
byte ballot_term[BALLOTS];
byte ballot_log[BALLOTS];
byte won;

typedef Member {
  byte term;
  byte log;
  byte standing;
  byte floor;     /* The log that its mark says it once had. */
  byte born;      /* While it recovers: the first entry made after its restart. */
  /* What it has sent, by its standing at the time: a sound member's is in both sets, a doubtful
   * one's in the first alone and a blank one's in the second. Sent messages outlive every fault. */
  byte votes;
  byte sound_votes;
  byte acks;
  byte sound_acks
}
Member member[MEMBERS];
byte faults;
byte hidden_rollbacks;
byte choice;
bool started;

#define me member[_pid]

hidden int i, j, all, heard, sound, quorum, order, known, not_ahead;
hidden Member spare;

#define count(any_set, sound_set, item)                                          \
  all = 0;                                                                       \
  sound = 0;                                                                     \
  heard = 0;                                                                     \
  for (i : 0 .. MEMBERS - 1) {                                                   \
    all = all + ((member[i].any_set >> item) & 1);                               \
    sound = sound + (((member[i].any_set & member[i].sound_set) >> item) & 1);   \
    heard = heard + (((member[i].any_set | member[i].sound_set) >> item) & 1)    \
  };                                                                             \
  quorum = (sound >= MAJORITY || (all >= WIDE_QUORUM && heard >= MUST_ANSWER))

#define send(any_set, sound_set, item)                                           \
  if                                                                             \
  :: me.standing == SOUND || !(me.any_set & BIT(item)) ->                        \
     me.any_set = me.any_set | (me.standing != BLANK -> BIT(item) : 0);          \
     me.sound_set = (me.standing != DOUBTFUL -> me.sound_set | BIT(item) : me.sound_set & ~BIT(item)) \
  :: else                                                                        \
  fi

inline copy(to, from) {
  to.term = from.term; to.log = from.log; to.standing = from.standing; to.floor = from.floor;
  to.born = from.born; to.votes = from.votes; to.acks = from.acks;
  to.sound_votes = from.sound_votes; to.sound_acks = from.sound_acks
}

#if defined(WEAK_VOTE_AT_ONCE)
#define RECOVERED(m) true
#elif defined(WEAK_CATCH_UP_ONLY)
/* It is in the newest term that a majority of the others has seen, and has every entry. */
#define RECOVERED(m) (not_ahead > MAJORITY && m.log == entries)
#else
#define RECOVERED(m) ((prefix[m.log] & known) >= BIT(m.born))
#endif

inline recover(m) {
  known = 0;
  for (j : 1 .. entries) {
    known = known | ((chosen & BIT(j)) && entry_term[j] <= m.term -> prefix[j] : 0)
  }
#ifdef WEAK_CATCH_UP_ONLY
  not_ahead = 0;
  for (j : 0 .. MEMBERS - 1) { not_ahead = not_ahead + (member[j].term <= m.term) }
#endif
  if
  :: m.standing != SOUND && RECOVERED(m) ->
     printf("a member (term %d, log %d) is sound again\n", m.term, m.log);
     m.standing = SOUND; m.floor = 0; m.born = 0
  :: else -> m.floor = (POSITION(m.floor) > POSITION(m.log) -> m.floor : 0)
  fi
}

/* Members are interchangeable, so states that differ only in their order are made one. */
#define HIGH(m) ((((m.term * 8 + m.log) * 4 + m.standing) * 8 + m.floor) * 16 + m.born)
#define LOW(m) (((m.votes * 16 + m.sound_votes) * 256 + m.acks) * 256 + m.sound_acks)
inline finish() {
  choice = 0;
  for (i : 0 .. MEMBERS - 1) { recover(member[i]) }
  for (i : 1 .. MEMBERS - 1) {
    for (j : 1 .. MEMBERS - i) {
      order = HIGH(member[j - 1]) - HIGH(member[j]);
      if
      :: order > 0 || (order == 0 && LOW(member[j - 1]) > LOW(member[j])) ->
         copy(spare, member[j]); copy(member[j], member[j - 1]); copy(member[j - 1], spare)
      :: else
      fi
    }
  }
  skip
}

inline pick(least, most) {
  choice = least;
  do
  :: choice < most -> choice++
  :: break
  od
}

inline append(in_term, after) {
  entries++;
  entry_term[entries] = in_term;
  prefix[entries] = prefix[after] | BIT(entries);
  printf("entry %d is made in term %d, after entry %d\n", entries, in_term, after)
}

inline check_leaders() {
  for (i : 1 .. entries) {
    for (j : 1 .. entries) {
      assert(!(chosen & BIT(i)) || entry_term[j] <= entry_term[i] || (prefix[j] & BIT(i)))
    }
  }
  skip
}

inline vote(ballot) {
  if
  :: !(won & BIT(ballot)) && ballot_term[ballot] > me.term &&
     POSITION(ballot_log[ballot]) >= POSITION(me.log) &&
     POSITION(ballot_log[ballot]) >= POSITION(me.floor) ->
     printf("%d (term %d, log %d) votes in ballot %d\n", _pid, me.term, me.log, ballot);
     me.term = ballot_term[ballot];
     send(votes, sound_votes, ballot)
  :: else
  fi
}

inline win(ballot) {
  count(votes, sound_votes, ballot);
  if
  :: quorum && !(won & BIT(ballot)) ->
     won = won | BIT(ballot);
     for (i : 1 .. entries) { assert(entry_term[i] != ballot_term[ballot]) }
     append(ballot_term[ballot], ballot_log[ballot]);
     check_leaders();
     for (i : 0 .. MEMBERS - 1) {
       member[i].votes = member[i].votes & ~won;
       member[i].sound_votes = member[i].sound_votes & ~won
     }
  :: else
  fi
}

inline commit_if_synced(entry) {
  count(acks, sound_acks, entry);
  chosen = chosen | (quorum -> BIT(entry) : 0)
}

hidden int each;

inline follow(entry) {
  if
  :: entry_term[entry] >= me.term ->
     printf("%d (term %d, log %d) takes entry %d\n", _pid, me.term, me.log, entry);
     me.term = entry_term[entry];
     me.log = (prefix[me.log] & BIT(entry) -> me.log : entry);
     for (each : 1 .. entry) {
       if
       :: entry_term[each] == me.term ->
          send(acks, sound_acks, each);
          commit_if_synced(each)
       :: else
       fi
     }
     check_leaders();
     for (i : 0 .. MEMBERS - 1) {
       member[i].acks = member[i].acks & ~chosen;
       member[i].sound_acks = member[i].sound_acks & ~chosen
     }
  :: else
  fi
}

inline restart(m) {
  printf("a member (term %d, log %d) restarts\n", m.term, m.log);
  m.standing = (m.standing == BLANK -> BLANK : DOUBTFUL);
  m.born = entries + 1
}

#ifdef WEAK_MARK_IS_NO_FLOOR
#define FLOOR 0
#else
#define FLOOR (POSITION(me.log) > POSITION(me.floor) -> me.log : me.floor)
#endif

active [MEMBERS] proctype Voter() provided (started) {
  do
  :: atomic { ballots > 0 -> pick(0, ballots - 1); d_step { vote(choice); finish() } }
  :: atomic { pick(1, entries); d_step { follow(choice); finish() } }
  :: d_step { /* A reboot with an empty or damaged disk. */
       faults < FAULTS -> faults++;
       restart(me);
       me.standing = BLANK; me.term = 0; me.log = 0; me.floor = 0;
       finish()
     }
  :: d_step { /* An old, empty or damaged disk that the mark reveals; or a reboot that loses nothing. */
       faults < FAULTS -> faults++;
       restart(me);
       me.floor = FLOOR; me.log = 0;
       finish()
     }
  :: d_step { /* A reboot with an old disk. */
       faults < FAULTS && hidden_rollbacks < HIDDEN_ROLLBACKS -> faults++;
       hidden_rollbacks++;
       restart(me);
       me.standing = DOUBTFUL; me.term = 0; me.log = 0; me.floor = 0;
       finish()
     }
  od
}

active proctype CandidatesAndLeaders() {
  d_step {
    entry_term[1] = 1;
    prefix[1] = BIT(1);
    chosen = BIT(1);
    for (i : 0 .. MEMBERS - 1) { member[i].term = 1; member[i].log = 1; member[i].standing = SOUND }
    started = true
  }
  do
  :: atomic {
       ballots < BALLOTS ->
       pick(1, entries);
       ballot_log[ballots] = choice;
       pick(entry_term[ballot_log[ballots]] + 1, BALLOTS + 1);
       ballot_term[ballots] = choice;
       ballots++;
       choice = 0
     }
  :: atomic {
       ballots > 0 && entries < ENTRIES -> pick(0, ballots - 1);
       d_step { win(choice); finish() }
     }
  :: atomic {
       entries < ENTRIES -> pick(1, entries);
       d_step {
         /* Only the last entry of a term can be followed by another. */
         for (i : choice .. entries) { each = (entry_term[i] == entry_term[choice] -> i : each) }
         append(entry_term[each], each);
         choice = 0
       }
     }
  od
}
