/*
 * The store's Raft behind its restart gate: old and empty disks, a second process under one name,
 * a voter left out of a poll, snapshots, and one replacement. model/check runs it.
 *
 * A step is one exchange between two processes, so votes, acknowledgements and reports are
 * gathered one at a time, and whoever gave one may forget it before the next. Any process may stop
 * for any time between two steps, which covers pauses, partitions and lost messages. Each kind of
 * fault has a budget.
 *
 * A log is named by its last entry, and an append copies the leader's whole log. Writes are durable
 * at once. A node that restarts on its own disk only becomes stricter, so few do: to the others, one
 * that waits at its gate is like one that is slow.
 *
 * Defining one of these removes a safeguard:
 *   NO_GATE             a restarted node takes part at once
 *   NO_VOTE_FILTER      a node below its floor votes for any log as long as its own
 *   NO_NEW_TERM         a poll leaves the term as it was on the disk
 *   NO_BARRIER_FENCE    a follower learns no incarnations from a barrier
 *   NO_REPORT_FENCE     a reporter stores no incarnations
 *   NO_SHARED_FENCES    a starting node learns no incarnations from reports and grants
 *   NO_SNAPSHOT_FENCE   a snapshot carries no incarnations
 *   NO_ABSENT_FENCE     reporters go on hearing the voter that is left out
 *   NO_FRESH_REPORTS    reports go on counting after the asker learns of another incarnation
 *   NO_BEHIND           a disk that is known to be behind counts among the four
 *   NO_NEWER_ROSTER     a poll asks only the voters that its own disk names
 */

#ifndef VOTERS
#define VOTERS 3
#endif
#ifndef ELECTIONS
#define ELECTIONS 0
#endif
#ifndef WRITES
#define WRITES 1
#endif
#ifndef OLD /* disks that go back to the start, and look sound */
#define OLD 0
#endif
#ifndef EMPTY
#define EMPTY 0
#endif
#ifndef TWINS /* 0 or 1: voter 0 is started again elsewhere, on an old disk, and its first process runs on */
#define TWINS 0
#endif
#ifndef RESTARTS /* on an intact disk */
#define RESTARTS 0
#endif
#ifndef AT_ONCE /* how many disks may be damaged */
#define AT_ONCE (VOTERS / 2)
#endif
#ifndef ABSENT /* how many voters polls may leave out: 1, or 2 on an operator's command */
#define ABSENT 0
#endif
#ifndef CHANGES /* the steps of a replacement: add the newcomer, remove voter 2 */
#define CHANGES 0
#endif
#ifndef SNAPSHOTS
#define SNAPSHOTS 0
#endif

/* The processes. A set of names, of entries or of fences is a byte. */
#define NEWCOMER VOTERS
#define TWIN (VOTERS + 1)
#define N (VOTERS + 2)
#define name(p) (p == TWIN -> 0 : p)
#define one(i) (1 << (i))
#define count(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1) + ((s) >> 5 & 1))
#define voters(version) (version == 0 -> one(VOTERS) - 1 : (version == 1 -> one(VOTERS + 1) - 1 : one(VOTERS + 1) - 1 - one(2)))
#define majority(set, version) (2 * count((set) & voters(version)) > count(voters(version)))

#define STARTS (OLD + EMPTY + TWINS + RESTARTS)
#define ENTRIES (1 + ELECTIONS + WRITES + CHANGES + STARTS)
#if ENTRIES > 8 || STARTS + ABSENT > 8
#error a set does not fit a byte
#endif

typedef Entry {
	byte term;
	byte holds;  /* itself, and every entry before it */
	byte carries; /* fences, if it is a barrier */
	byte roster; /* the version in force once it has committed */
	byte acks
};
Entry entry[ENTRIES];
byte entries = 1;
byte committed = 1; /* by a majority in their own term, and with them all that they hold */
#define below(a, b) (entry[a].term < entry[b].term || entry[a].term == entry[b].term && a < b)

#define DOWN 0
#define WAITING 1
#define FOLLOWER 2
#define CANDIDATE 3
#define LEADER 4

/*
 * Each new incarnation, and each stand-in for an absent voter, is one fence. It shuts out the
 * processes of that name which began before it, at every node that knows it.
 */
typedef Process {
	byte state, term, log, floor, roster;
	bit voted, blank, harmed;
	byte knows, own, shut_out_by;
	byte got; /* votes, or reports */
	/* At the gate: */
	byte barrier, absent, behind, asked_knowing;
	byte top_term, top_log, top_floor, top_roster
};
Process node[N];
byte fences;
#define linked(p, q) (name(p) != name(q) && node[p].state != DOWN && node[q].state != DOWN && \
	!(node[p].knows & node[q].shut_out_by) && !(node[q].knows & node[p].shut_out_by))

byte elections, writes, changes, old, empties, restarts, absences, snapshots, damaged, top_term = 1;
short led = 2; /* the terms that have had a leader */
hidden byte i, j, set;

/* A committed entry is in every log that a later leader has made. */
inline check_commits() {
	for (i : 1 .. entries - 1) {
		for (j : 1 .. entries - 1) {
			assert(!(committed & one(i) && entry[j].term > entry[i].term && !(entry[j].holds & one(i))))
		}
	}
	skip /* A d_step cannot end with a loop. */
}

inline append(who, carried, version) {
	entry[entries].term = node[who].term;
	entry[entries].holds = entry[node[who].log].holds | one(entries);
	entry[entries].carries = carried;
	entry[entries].roster = version;
	entry[entries].acks = one(name(who));
	node[who].log = entries;
	entries++
}

inline meet(p, q) {
	node[p].knows = node[p].knows | node[q].own;
	node[q].knows = node[q].knows | node[p].own
}

inline follow(who, new_term) {
	node[who].voted = node[who].voted && node[who].term == new_term;
	node[who].term = new_term;
	node[who].state = FOLLOWER;
	node[who].got = 0
}

inline check_floor(p) {
	if
	:: !below(node[p].log, node[p].floor) ->
		node[p].floor = 0;
		damaged = damaged - node[p].harmed;
		node[p].harmed = 0
	:: else
	fi
}

/* Raft. */

#define eligible(p) (node[p].state > WAITING && node[p].floor == 0 && voters(node[p].roster) & one(name(p)))
#define may_stand(p) (elections < ELECTIONS && node[p].state == FOLLOWER && eligible(p))

inline stand(who, after) {
	elections++;
	node[who].term = after + 1;
	top_term = (node[who].term > top_term -> node[who].term : top_term);
	node[who].state = CANDIDATE;
	node[who].voted = 1;
	node[who].got = one(name(who))
}

#ifdef NO_VOTE_FILTER
#define reaches_floor(p, q) true
#else
#define reaches_floor(p, q) !below(node[p].log, node[q].floor)
#endif
#define approves(q, p) (node[q].state > WAITING && linked(p, q) && reaches_floor(p, q) && !below(node[p].log, node[q].log))
#define may_vote(p, q) (node[p].state == CANDIDATE && approves(q, p) && \
	(node[q].term < node[p].term || node[q].term == node[p].term && !node[q].voted))

/* Besides the elections that are played out, one more is tried in every state. That costs no states. */
#define lacks_commits(p) (eligible(p) && committed & ~entry[node[p].log].holds)

inline try_election(p) {
	set = one(name(p));
	for (i : 0 .. N - 1) {
		set = set | approves(i, p) << name(i)
	}
	assert(!majority(set, node[p].roster))
}

inline vote(p, q) {
	meet(p, q);
	follow(q, node[p].term);
	node[q].voted = 1;
	node[p].got = node[p].got | one(name(q));
	if
	:: majority(node[p].got, node[p].roster) ->
		assert(!(led & one(node[p].term)));
		led = led | one(node[p].term);
		node[p].state = LEADER;
		node[p].got = 0;
		append(p, node[p].knows, entry[node[p].log].roster);
		check_commits()
	:: else
	fi
}

#define leads(p, q) (node[p].state == LEADER && node[q].state > WAITING && node[q].term <= node[p].term && linked(p, q))
#define may_replicate(p, q) (leads(p, q) && (node[q].log != node[p].log || node[q].roster < node[p].roster))

inline replicate(p, q) {
	meet(p, q);
	follow(q, node[p].term);
	/* A roster is in force at a node once it knows of its commit, which a follower does an append later. */
	node[q].roster = (node[p].roster > node[q].roster -> node[p].roster : node[q].roster);
	for (i : 1 .. entries - 1) {
		if
		:: entry[node[p].log].holds & one(i) ->
#ifndef NO_BARRIER_FENCE
			node[q].knows = node[q].knows | (entry[node[q].log].holds & one(i) -> 0 : entry[i].carries);
#endif
			if
			:: entry[i].term == node[p].term && !(committed & one(i)) ->
				entry[i].acks = entry[i].acks | one(name(q));
				set = (majority(entry[i].acks, node[p].roster) -> one(i) : 0);
				committed = committed | set;
				entry[i].acks = (set -> 0 : entry[i].acks)
			:: else -> set = 0
			fi;
			node[p].roster = (set && entry[i].roster > node[p].roster -> entry[i].roster : node[p].roster)
		:: else
		fi
	}
	node[q].log = node[p].log;
	check_floor(q);
	check_commits()
}

/* A snapshot replaces the entries up to a committed one, barriers and all. */
#define may_send_snapshot(p, q) (snapshots < SNAPSHOTS && leads(p, q) && committed & one(node[p].log) && node[q].log != node[p].log)

inline send_snapshot(p, q) {
	snapshots++;
	meet(p, q);
	follow(q, node[p].term);
#ifndef NO_SNAPSHOT_FENCE
	node[q].knows = node[q].knows | node[p].knows;
#endif
	node[q].log = node[p].log;
	node[q].roster = node[p].roster;
	check_floor(q)
}

#define may_change_roster(p) (node[p].state == LEADER && entry[node[p].log].roster == node[p].roster && changes < CHANGES && \
	node[p].roster == changes && committed & one(node[p].log) && !(changes == 1 && p == 2))

/* Faults. */

inline add_fence(n) {
	for (i : 0 .. N - 1) {
		if
		:: name(i) == n && node[i].state != DOWN -> node[i].shut_out_by = node[i].shut_out_by | one(fences)
		:: else
		fi
	}
	fences++
}

inline leave_gate(p) {
	node[p].got = 0;
	node[p].barrier = 0;
	node[p].absent = 0;
	node[p].behind = 0;
	node[p].asked_knowing = 0;
	node[p].top_term = 0;
	node[p].top_log = 0;
	node[p].top_floor = 0;
	node[p].top_roster = 0
}

inline start(p) {
	leave_gate(p);
	node[p].state = DOWN;
	node[p].own = one(fences);
	node[p].knows = node[p].knows | one(fences);
	node[p].shut_out_by = 0;
	add_fence(name(p));
#ifdef NO_GATE
	node[p].state = FOLLOWER
#else
	node[p].state = WAITING
#endif
}

/* The voters are alike, so only the first two lose their disks, and only the second is emptied. */
#define may_damage(p) (p < 2 && node[p].state != DOWN && !node[p].harmed && damaged < AT_ONCE && (!TWINS || p == 1))

inline start_damaged(p, is_empty) {
	damaged++;
	node[p].harmed = 1;
	node[p].blank = is_empty;
	node[p].term = 1;
	node[p].voted = 0;
	node[p].log = 0;
	node[p].floor = 0;
	node[p].roster = 0;
	node[p].knows = 0;
	start(p)
}

/* The gate. */

inline learn(who, shared) {
#ifndef NO_SHARED_FENCES
	node[who].knows = node[who].knows | shared
#else
	skip
#endif
}

inline open_gate(opener, least_term, new_floor) {
	set = (least_term > node[opener].term -> least_term : node[opener].term);
	follow(opener, set);
	top_term = (node[opener].term > top_term -> node[opener].term : top_term);
	node[opener].floor = new_floor;
	node[opener].blank = 0;
	leave_gate(opener);
	check_floor(opener)
}

#define may_ask_leader(p, q) (node[p].state == WAITING && node[q].state == LEADER && !node[p].barrier && !node[p].got && linked(p, q))

inline ask_leader(p, q) {
	meet(p, q);
	node[q].knows = node[q].knows | node[p].knows;
	node[p].barrier = entries;
	append(q, node[q].knows, entry[node[q].log].roster)
}

#define may_take_grant(p) (node[p].state == WAITING && node[p].barrier && committed & one(node[p].barrier))

inline take_grant(p) {
	j = node[p].barrier;
	learn(p, entry[j].carries);
	open_gate(p, entry[j].term, j)
}

#define may_leave_out(p, q) (absences < ABSENT && node[p].state == WAITING && !node[p].got && q < 3 + ABSENT && q != name(p) && \
	!(node[p].absent & one(q)))

inline leave_out(p, q) {
	absences++;
	node[p].absent = node[p].absent | one(q);
#ifndef NO_ABSENT_FENCE
	node[p].knows = node[p].knows | one(fences);
	add_fence(q)
#endif
}

/* A report counts only if its sender knew every fence that the asker does. */
#ifdef NO_FRESH_REPORTS
#define fresh(p) true
#else
#define fresh(p) (node[p].asked_knowing == node[p].knows)
#endif
#define counts(p, n) (node[p].got & one(n) && fresh(p))
#define may_report(p, q) (node[p].state == WAITING && linked(p, q) && !counts(p, name(q)) && !(node[p].absent & one(name(q))))

inline note(p, q) {
	node[p].top_term = (node[q].term > node[p].top_term -> node[q].term : node[p].top_term);
	node[p].top_log = (below(node[p].top_log, node[q].log) -> node[q].log : node[p].top_log);
	node[p].top_floor = (below(node[p].top_floor, node[q].floor) -> node[q].floor : node[p].top_floor);
#ifndef NO_NEWER_ROSTER
	node[p].roster = (node[q].roster > node[p].roster -> node[q].roster : node[p].roster);
	node[p].top_roster = (entry[node[q].log].roster > node[p].top_roster -> entry[node[q].log].roster : node[p].top_roster)
#endif
}

/* A leader's report does not count, so this one has just stepped down. */
inline report(p, q) {
	node[q].state = (node[q].state == LEADER -> FOLLOWER : node[q].state);
#ifndef NO_REPORT_FENCE
	node[q].knows = node[q].knows | node[p].knows;
#endif
	node[p].knows = node[p].knows | node[q].own;
	learn(p, node[q].knows);
	node[p].got = (fresh(p) -> node[p].got : 0) | one(name(q));
	node[p].asked_knowing = node[p].knows;
	node[p].behind = node[p].behind & ~one(name(q)) | node[q].blank << name(q);
	note(p, q)
}

#define electorate(p) (voters(node[p].roster) | (node[p].top_roster > node[p].roster -> voters(node[p].top_roster) : 0) | \
	(entry[node[p].log].roster > node[p].roster -> voters(entry[node[p].log].roster) : 0))
#define heard(p, n) (!(electorate(p) & ~node[p].absent & one(n)) || n == name(p) || counts(p, n))
#ifdef NO_BEHIND
#define lacking(p) 0
#else
#define lacking(p) (count(node[p].behind) + node[p].blank + below(node[p].top_log, node[p].top_floor))
#endif
#define may_poll(p) (node[p].state == WAITING && heard(p, 0) && heard(p, 1) && heard(p, 2) && heard(p, 3) && heard(p, 4) && \
	heard(p, VOTERS) && (!node[p].absent || count(node[p].absent) + lacking(p) <= ABSENT))

inline poll(p) {
	note(p, p);
	j = node[p].top_log;
#ifdef NO_NEW_TERM
	set = node[p].term;
#else
	set = node[p].top_term + 1;
#endif
	open_gate(p, set, j)
}

#define with(q) \
	:: d_step { may_vote(me, q) -> vote(me, q) } \
	:: d_step { may_replicate(me, q) -> replicate(me, q) } \
	:: d_step { may_send_snapshot(me, q) -> send_snapshot(me, q) } \
	:: d_step { may_ask_leader(me, q) -> ask_leader(me, q) } \
	:: d_step { may_leave_out(me, q) -> leave_out(me, q) } \
	:: d_step { may_report(me, q) -> report(me, q) }

proctype store(byte me) {
end:
	do
	:: d_step { lacks_commits(me) -> try_election(me) }
	:: d_step { may_stand(me) -> stand(me, node[me].term) }
	:: d_step { may_stand(me) && top_term > node[me].term -> stand(me, top_term) }
	:: d_step { node[me].state == LEADER && writes < WRITES -> writes++; append(me, 0, entry[node[me].log].roster) }
	:: d_step { may_change_roster(me) -> changes++; append(me, 0, changes) }
	:: d_step { old < OLD && may_damage(me) && !(EMPTY && me == 1) -> old++; start_damaged(me, 0) }
	:: d_step { empties < EMPTY && may_damage(me) && me == 1 -> empties++; start_damaged(me, 1) }
	:: d_step { TWINS && me == TWIN && node[me].state == DOWN && damaged < AT_ONCE -> start_damaged(me, 0) }
	:: d_step { restarts < RESTARTS && node[me].state > WAITING && !(TWINS && me == 0) -> restarts++; start(me) }
	:: d_step { may_take_grant(me) -> take_grant(me) }
	:: d_step { may_poll(me) -> poll(me) }
	with(0) with(1) with(2) with(3) with(4)
#if VOTERS > 3
	with(5) with(6)
#endif
	od
}

init {
	atomic {
		d_step {
			entry[0].term = 1;
			entry[0].holds = 1;
			for (i : 0 .. N - 1) {
				node[i].term = 1;
				node[i].voted = 1;
				node[i].state = (i < VOTERS || i == NEWCOMER && CHANGES > 0 -> FOLLOWER : DOWN)
			}
			skip
		}
		if
		:: node[0].state = LEADER
		:: node[1].state = LEADER
		:: node[2].state = LEADER
		fi;
		run store(0); run store(1); run store(2); run store(3); run store(4);
#if VOTERS > 3
		run store(5); run store(6)
#endif
	}
}
