/*
 * The commit log's rule for a disk that goes back to earlier voters (src/log/quorum.h and
 * raft_witness.cpp). The voters change one at a time, from FOUNDERS of the MEMBERS. One node reboots
 * on any earlier disk. It checks that all committed entries are of one history. check.sh runs it.
 *
 * - Every node is a seed of every other. Testimony is taken at the restart, when it says least. It
 *   has a leader's unsynced entries, or that leader commits no more: the second round sees to that.
 * - An entry may reach any node at any time, and before its leader has synced it. Votes and
 *   acknowledgements may be counted however late, which covers paused candidates and leaders.
 * - The rollback does not take the only copy of a committed entry, which no rule could survive.
 * It leaves out marks, empty disks and landmarks. recovery.pml has the first two.
 */

#ifndef MEMBERS
#define MEMBERS 3
#endif
#ifndef BALLOTS
#define BALLOTS 1
#endif
#ifndef ENTRIES
#define ENTRIES 4 /* At most 7, so that a set of them fits a byte. */
#endif
#ifndef FOUNDERS
#define FOUNDERS 1
#endif

#define BIT(n) (1 << (n))
#define SIZE(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define MAJORITY(voters) (SIZE(voters) / 2 + 1)

#if defined(WEAK_NO_WITNESSES)
#define NEEDS_WITNESSES(voters) false
#elif defined(WEAK_WITNESSES_FOR_ONE_VOTER)
#define NEEDS_WITNESSES(voters) (SIZE(voters) == 1)
#else
#define NEEDS_WITNESSES(voters) (SIZE(voters) <= 2)
#endif

/* Sets of nodes, by their standing when they spoke. Each holds the one before. */
typedef Tally { byte sound; byte witnessed; byte all }

#define HAS_QUORUM(tally, voters)                                                     \
  (SIZE(tally.sound & voters) >= MAJORITY(voters) ||                                  \
   (SIZE(voters) > 2 -> SIZE(tally.all & voters) > MAJORITY(voters) :                 \
    ((NEEDS_WITNESSES(voters) -> tally.witnessed : tally.all) & voters) == voters))

/* Entries are numbered as they are made, and a log is named by its last one. */
byte entries = 1;
byte entry_term[ENTRIES + 1];
byte entry_voters[ENTRIES + 1];
byte prefix[ENTRIES + 1]; /* The set of entries in the log that ends here. */
Tally acks[ENTRIES + 1];
byte committed;
#define POSITION(log) (entry_term[log] * 8 + (log))

typedef Node {
  byte term;
  byte log;
  bool standing_for_election;
  Tally votes;
  byte leads;   /* While it leads: the last entry that it has made. */
  bool settled; /* It has committed that entry. */
  byte born     /* While it is doubtful: the first entry made after its restart. */
}
Node node[MEMBERS];
byte testified_term;
byte testified_position;
byte ballots;
bool rolled_back;
bool started;
byte choice;

#define me node[_pid]
hidden int i, j, held;

#define add(tally, is_witnessed)                                                       \
  tally.all = tally.all | BIT(_pid);                                                   \
  tally.witnessed = tally.witnessed | (!me.born || (is_witnessed) -> BIT(_pid) : 0);   \
  tally.sound = tally.sound | (!me.born -> BIT(_pid) : 0)

#ifdef WEAK_WITNESSED_IN_ANY_TERM
#define MAY_ACK true
#else
#define MAY_ACK (me.term >= testified_term)
#endif
#ifdef WEAK_ONE_ROUND
#define TOLD(witness) witness.log
#else
#define TOLD(witness) (witness.leads > 0 -> witness.leads : witness.log)
#endif
#define MAY_VOTE(candidate) (me.term > testified_term && POSITION(candidate.log) >= testified_position)

inline pick(least, most) {
  choice = least;
  do
  :: choice < most -> choice++
  :: break
  od
}

inline enter(new_term) {
  me.term = new_term;
  me.standing_for_election = false;
  me.votes.sound = 0; me.votes.witnessed = 0; me.votes.all = 0;
  me.leads = 0;
  me.settled = false
}

inline append(after, voters) {
  entries++;
  entry_term[entries] = me.term;
  entry_voters[entries] = voters;
  prefix[entries] = prefix[after] | BIT(entries);
  me.leads = entries;
  me.settled = false;
  printf("%d makes entry %d in term %d, with voters %d\n", _pid, entries, me.term, voters)
}

inline vote(candidate) {
  if
  :: candidate.standing_for_election && candidate.term > me.term &&
     POSITION(candidate.log) >= POSITION(me.log) ->
     enter(candidate.term);
     add(candidate.votes, MAY_VOTE(candidate))
  :: else
  fi
}

inline follow(entry) {
  if
  :: entry_term[entry] >= me.term ->
     if
     :: entry_term[entry] > me.term || me.standing_for_election -> enter(entry_term[entry])
     :: else
     fi;
     me.log = (prefix[me.log] & BIT(entry) -> me.log : entry);
     for (i : 1 .. entry) {
       if
       :: entry_term[i] == me.term && (prefix[entry] & BIT(i)) && !(committed & BIT(i)) ->
          add(acks[i], MAY_ACK)
       :: else
       fi
     }
     me.born = ((prefix[entry] & committed) >= BIT(me.born) -> 0 : me.born)
  :: else
  fi
}

inline commit(entry) {
  if
  :: entry_term[entry] == me.term && (prefix[me.leads] & BIT(entry)) &&
     HAS_QUORUM(acks[entry], entry_voters[me.leads]) ->
     printf("%d commits entry %d\n", _pid, entry);
     committed = committed | prefix[entry];
     me.settled = (entry == me.leads);
     acks[entry].sound = 0; acks[entry].witnessed = 0; acks[entry].all = 0;
     for (i : 1 .. entries) {
       assert(!(committed & BIT(i)) || (prefix[entry] & BIT(i)) || (prefix[i] & BIT(entry)))
     }
     skip
  :: else
  fi
}

inline roll_back(entry) {
  held = BIT(1);
  for (j : 0 .. MEMBERS - 1) { held = held | (j == _pid -> 0 : prefix[node[j].log]) }
  if
  :: (prefix[me.log] & BIT(entry)) && (committed & ~(held | prefix[entry])) == 0 ->
     printf("%d goes back to entry %d\n", _pid, entry);
     rolled_back = true;
     enter(entry_term[entry]);
     me.log = entry;
     me.born = entries + 1;
     for (j : 0 .. MEMBERS - 1) {
       testified_term = (node[j].term > testified_term -> node[j].term : testified_term);
       i = TOLD(node[j]);
       i = POSITION(i);
       testified_position = (i > testified_position -> i : testified_position)
     }
     skip
  :: else
  fi
}

active [MEMBERS] proctype Member() provided (started) {
  do
  :: d_step {
       ballots < BALLOTS && (entry_voters[me.log] & BIT(_pid)) -> ballots++;
       /* A trial tells it the others' terms. */
       j = (me.born && testified_term > me.term -> testified_term : me.term);
       enter(j + 1);
       me.standing_for_election = true;
       add(me.votes, MAY_VOTE(me))
     }
  :: atomic { pick(0, MEMBERS - 1); d_step { vote(node[choice]); choice = 0 } }
  :: d_step {
       me.standing_for_election && entries < ENTRIES && HAS_QUORUM(me.votes, entry_voters[me.log]) ->
       enter(me.term);
       append(me.log, entry_voters[me.log])
     }
  :: atomic { /* A leader adds or removes another voter, or if it picks itself, appends a command. */
       me.settled && entries < ENTRIES -> pick(0, MEMBERS - 1);
       d_step {
         j = entry_voters[me.leads] ^ (choice == _pid -> 0 : BIT(choice));
         append(me.leads, j);
         choice = 0
       }
     }
  :: atomic { pick(1, entries); d_step { follow(choice); choice = 0 } }
  :: atomic { me.leads -> pick(1, entries); d_step { commit(choice); choice = 0 } }
  :: atomic { !rolled_back -> pick(1, entries); d_step { roll_back(choice); choice = 0 } }
  od
}

active proctype Founding() {
  d_step {
    entry_term[1] = 1;
    entry_voters[1] = BIT(FOUNDERS) - 1;
    prefix[1] = BIT(1);
    committed = BIT(1);
    for (i : 0 .. FOUNDERS - 1) { node[i].term = 1; node[i].log = 1 }
    node[0].leads = 1;
    node[0].settled = true;
    started = true
  }
}
