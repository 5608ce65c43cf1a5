/*
 * The lane protocol: one signer address, two orders, two executors, two signers, a store and a
 * chain. model/check runs it.
 *
 * Any process may stop for any time between two steps, so every pause is covered. Takeovers,
 * reorgs and mishaps (lost, repeated and stuck things) each have a budget, and stop at any moment.
 *
 * An order may have a second try once its first is void. With two nonces in all, the other order then gets none.
 *
 * The store is one linearizable state machine; Raft is not modelled. Fees are left out, because
 * the chain may mine any attempt that was ever sent. A write holds one transaction.
 *
 * Defining one of these removes a safeguard:
 *   NO_EPOCH          the journal takes a write of any epoch
 *   NO_NEXT_NONCE     it takes an original at the nonce asked for
 *   NO_STILL_QUEUED   it takes an original for an order that is no longer queued
 *   NO_COMMIT_FIRST   a signer also gives the signature straight to the executor
 *   NO_STAMP          the leader ignores the age of a check
 *   LATE_STAMP        the stamp is obtained after the check
 *   NO_FINALITY       an order ends when its slot is first mined
 *   NOOP_ENDS_ORDER   an order fails when its no-op is journaled
 *   EARLY_TRY         the next try may start once the no-op is mined, before that is final
 *   NO_SECOND_TRY     a final no-op ends its order
 *   FIRST_REASON      a cancellation leaves an order as it is if that already has its no-op
 *   NO_RESEND         an executor sends each attempt once
 */

#ifndef TAKEOVERS
#define TAKEOVERS 2
#endif
#ifndef MISHAPS
#define MISHAPS 1
#endif
#define REORGS 1
#define N 2 /* orders, and so nonces */
#define MAX_ATTEMPTS 3

/* The promises. PROMISES selects those that a run checks. */
#define ONE_EFFECT 1   /* at most one try of an order can take effect */
#define ONE_CALL 2     /* no nonce carries two different calls */
#define JOURNALED 4    /* whatever is sent is in the journal, as the kind that it is */
#define FRESH_CHECK 8  /* no call is journaled once its precondition has long been false */
#define TRUE_ENDING 16 /* a confirmed order took effect, and no try of a failed one can */
#define NO_GAP 32      /* once faults stop, every slot is filled, and every order ends or has no nonce left */
#define OWN_CAUSE 64   /* an order fails only by a cancellation, its own check or its last try */
#define CANCEL_HOLDS 128 /* no call is journaled after its cancellation */
#ifndef PROMISES
#define PROMISES 255
#endif
#define promise(which, holds) assert(!(PROMISES & which) || (holds))

/* A transaction is one bit, so a set of them is a byte. */
#define CALL(o) (1 << (o))
#define CALLS 3
#define NOOP 4

/* Order 0 has a precondition on the price. Order 1 may be cancelled, or expire. */
#define GOOD 0
#define JUST_FELL 1
#define LONG_FALLEN 2 /* more than max_check_age has passed since it fell */
byte price = GOOD;
#define precondition(o) (o != 0 || price == GOOD)
/* The price's phase doubles as the leader's clock. */
#define too_old(stamp) (stamp == GOOD && price == LONG_FALLEN)

#define QUEUED 0
#define SENT 1
#define CONFIRMED 2
#define FAILED 3

/* Why a signed order is stopped. */
#define TROUBLE 1
#define CANCELLED 2

mtype = { original, fee_bump, noop, verdict };

/* The ledger. The holder is executor epoch % 2. */
typedef Lane {
	byte epoch, next, mined;
	byte state[N];    /* by order */
	byte stopped[N];  /* by order */
	byte nonce_of[N]; /* by order: its current try's */
	bit retried[N];   /* by order */
	byte owner[N];    /* by nonce */
	byte attempts[N]; /* by nonce: how many */
	byte newest[N];   /* by nonce */
};

/* wire.Sign, and then wire.Journal. It is empty if it has no kind. */
typedef Write { mtype kind; byte from, epoch, stamp, order, nonce, position };

Lane store;
Write draft[2], at_signer[2];

/* An executor's phase. A blind one has lost an answer, and knows only the epoch of that write. */
#define IDLE 0
#define CHECKED 1
#define ASKED 2
#define BLIND 3
byte phase[2], last_epoch[2];
byte journal[N]; /* by nonce: every attempt */

byte pool[N], block[N]; /* by nonce */
byte height, final;     /* the first nonces that are not mined, and not final */

byte released[N]; /* by nonce: all that was ever sent. Only the promises and NO_RESEND read it. */
byte takeovers = TAKEOVERS, mishaps = MISHAPS, reorgs = REORGS;
bit may_cancel = 1, may_fall = 1;
bit cancelled, ruled_out; /* of orders 1 and 0. Only the promises read them. */
hidden byte i, ending;

#define tx_of(w) (w.kind == noop -> NOOP : CALL(w.order))
#define took_effect(o) (block[0] == CALL(o) || block[1] == CALL(o))
#define can_run_at(o, n) ((released[n] & CALL(o)) && (n >= final || block[n] == CALL(o)))

inline copy(to, w) {
	to.kind = w.kind; to.from = w.from; to.epoch = w.epoch; to.stamp = w.stamp;
	to.order = w.order; to.nonce = w.nonce; to.position = w.position
}

inline clear(w) {
	w.kind = 0; w.from = 0; w.epoch = 0; w.stamp = 0; w.order = 0; w.nonce = 0; w.position = 0
}

inline broadcast(at, tx) {
	released[at] = released[at] | tx;
	pool[at] = pool[at] | (at >= final -> tx : 0);
	promise(ONE_CALL, (released[at] & CALLS) != CALLS);
	promise(ONE_EFFECT, !(can_run_at(0, 0) && can_run_at(0, 1)) && !(can_run_at(1, 0) && can_run_at(1, 1)));
	promise(JOURNALED, journal[at] & tx)
}

/* ---- Store ---- */

#ifdef NO_EPOCH
#define current(w) true
#else
#define current(w) (w.epoch == store.epoch)
#endif
#ifdef NO_NEXT_NONCE
#define at_next(w) true
#else
#define at_next(w) (w.nonce == store.next)
#endif
#ifdef NO_STILL_QUEUED
#define queued(w) true
#else
#define queued(w) (store.state[w.order] == QUEUED)
#endif
#ifdef NO_STAMP
#define fresh(w) true
#else
#define fresh(w) (!too_old(w.stamp))
#endif

#define same_slot(w) (w.nonce >= store.mined && store.owner[w.nonce] == w.order && w.position == store.attempts[w.nonce])
/* A call may outbid a no-op that only trouble has caused. */
#define may_call(w) (fresh(w) && store.stopped[w.order] != CANCELLED)
#define admitted(w) (current(w) && (w.kind == original -> at_next(w) && queued(w) : same_slot(w)) && (w.kind == noop || may_call(w)))

inline commit(w) {
	promise(FRESH_CHECK, w.kind == noop || w.order != 0 || price != LONG_FALLEN);
	promise(CANCEL_HOLDS, w.kind == noop || w.order != 1 || !cancelled);
	if
	:: w.kind == original ->
		store.state[w.order] = SENT; store.owner[w.nonce] = w.order; store.nonce_of[w.order] = w.nonce; store.next = w.nonce + 1
	:: w.kind == fee_bump -> store.stopped[w.order] = 0
	:: w.kind == noop ->
		store.stopped[w.order] = (store.stopped[w.order] == CANCELLED -> CANCELLED : TROUBLE);
#ifdef NOOP_ENDS_ORDER
		store.state[w.order] = FAILED
#endif
	:: else
	fi;
	store.attempts[w.nonce]++;
	store.newest[w.nonce] = tx_of(w);
	journal[w.nonce] = journal[w.nonce] | tx_of(w)
}

#ifdef NO_FINALITY
#define settled height
#else
#define settled final
#endif
#ifdef EARLY_TRY
#define voided height
#else
#define voided settled
#endif
#ifdef NO_SECOND_TRY
#define owed(o) false
#else
#define owed(o) (!store.retried[o] && store.stopped[o] != CANCELLED)
#endif
#define current_try(n) (n < store.next && store.state[store.owner[n]] == SENT && store.nonce_of[store.owner[n]] == n)

inline observe() {
	store.mined = height;
	for (i : 0 .. N - 1) {
		ending = store.owner[i];
		if
		:: current_try(i) && i < voided && block[i] == NOOP && owed(ending) ->
			store.state[ending] = QUEUED; store.stopped[ending] = 0; store.nonce_of[ending] = 0; store.retried[ending] = 1
		:: current_try(i) && i < settled && !(block[i] == NOOP && owed(ending)) ->
			store.state[ending] = (block[i] == NOOP -> FAILED : CONFIRMED)
		:: else
		fi
	};
	skip
}

#ifdef FIRST_REASON
#define overruled (store.stopped[1] == 0 -> CANCELLED : store.stopped[1])
#else
#define overruled CANCELLED
#endif

active proctype leader() {
end:	do
	/* A lease is lost whether or not its holder is alive, and the holder is not told. */
	:: d_step { takeovers > 0 -> takeovers--; store.epoch++ }
	:: d_step { may_cancel && store.state[1] == QUEUED -> may_cancel = 0; cancelled = 1; store.state[1] = FAILED }
	:: d_step { may_cancel && store.state[1] == SENT -> may_cancel = 0; cancelled = 1; store.stopped[1] = overruled }
	/* The follower's observation, which comes as late as it likes. */
	:: d_step { store.mined != height -> observe() }
	/* A block is final, for the model, when the store learns so: until then it may as well reorg. */
	:: d_step { final < height -> pool[final] = 0; final++; observe() }
	od
}

/* ---- Signers ---- */

#define me (_pid - 1)
#define request at_signer[me]
#define other at_signer[1 - me]

/* The executor learns that its writes are done with, from wire.LaneState or by a timeout. */
inline finish() {
	if
	:: phase[request.from] == ASKED && !(other.kind != 0 && other.from == request.from) ->
		phase[request.from] = IDLE; last_epoch[request.from] = 0
	:: else
	fi;
	clear(request)
}

active [2] proctype signer() {
end:	do
	:: d_step { request.kind != 0 ->
		if
		:: admitted(request) -> commit(request)
		:: else
		fi;
#ifdef NO_COMMIT_FIRST
		broadcast(request.nonce, tx_of(request));
#endif
		finish()
	}
	/* The request or the signature is lost. */
	:: d_step { request.kind != 0 && mishaps > 0 -> mishaps--; finish() }
	/* This signer is slow, so its executor hedges with the other. */
	:: d_step { request.kind != 0 && other.kind == 0 && mishaps > 0 ->
		mishaps--; copy(other, request)
	}
	od
}
#undef me

/* ---- Executors ---- */

/*
 * An executor keeps no copy of the lane here. Acting on an old copy is the same as deciding early
 * and pausing, which the steps below allow, except after a lost answer: then it may draft any
 * write that an old copy could have led to.
 */

#define me (_pid - 3)
#define mine draft[me]
#define step phase[me]

#define leased (store.epoch % 2 == me)
#define ready (step == IDLE && leased)
#define unmined(n) (store.mined <= n && n < store.next)
#define replaceable(n) (ready && unmined(n) && store.attempts[n] < MAX_ATTEMPTS && store.newest[n] != NOOP)
#define outbiddable(n) (ready && unmined(n) && store.attempts[n] < MAX_ATTEMPTS && store.stopped[store.owner[n]] == TROUBLE && precondition(store.owner[n]))
#define unwanted(n) (store.stopped[store.owner[n]] || !precondition(store.owner[n]))
#ifdef NO_RESEND
#define unsent(n) (leased && unmined(n) && !(released[n] & store.newest[n]))
#else
#define unsent(n) (leased && unmined(n) && n >= final && !(pool[n] & store.newest[n]))
#endif

/* The signers are alike, so the second is asked only while the first is busy. */
#define can_ask (mine.kind != verdict && (at_signer[0].kind == 0 || at_signer[1].kind == 0))
inline ask() {
	i = (at_signer[0].kind != 0);
	copy(at_signer[i], mine); clear(mine); step = ASKED
}

/*
 * Stamp, check and ask. An earlier stamp could only get the write refused, and a pause before
 * asking is the same as a slow signer, so one step does all three. Only order 0 has a check.
 */
inline begin(what, whose, at, after) {
	mine.kind = what; mine.from = me; mine.order = whose; mine.nonce = at; mine.position = after;
	mine.epoch = (step == IDLE -> store.epoch : last_epoch[me]); last_epoch[me] = mine.epoch;
	mine.kind = (precondition(whose) -> what : (what == original -> verdict : noop));
	step = CHECKED;
#ifndef LATE_STAMP
	mine.stamp = (whose == 0 && mine.kind != noop -> price : LONG_FALLEN);
	if
	:: can_ask -> ask()
	:: else
	fi
#endif
}

inline take(job) {
	d_step { ready && store.state[job] == QUEUED && store.next < N -> begin(original, job, store.next, 0) }
}

inline replace(how, which) {
	begin(how, store.owner[which], which, store.attempts[which])
}

inline tend(slot) {
	if
	:: d_step { replaceable(slot) && unwanted(slot) -> replace(noop, slot) }
	/* The slot is stuck, or seems so. */
	:: d_step { replaceable(slot) && !unwanted(slot) && mishaps > 0 -> mishaps--; replace(fee_bump, slot) }
	:: d_step { replaceable(slot) && !unwanted(slot) && mishaps > 0 -> mishaps--; replace(noop, slot) }
	/* The trouble has passed. */
	:: d_step { outbiddable(slot) -> replace(fee_bump, slot) }
	/* The pool keeps old attempts, which covers an executor that wakes and sends one. No reply is believed. */
	:: d_step { unsent(slot) -> broadcast(slot, store.newest[slot]) }
	fi
}

inline guess(slot) {
	if
	:: d_step { step == BLIND && slot <= store.next -> begin(original, 0, slot, 0) }
	:: d_step { step == BLIND && slot <= store.next -> begin(original, 1, slot, 0) }
	/* A replacement at an older position is refused, so only the newest can matter. */
	:: d_step { step == BLIND && slot < store.next && store.attempts[slot] < MAX_ATTEMPTS ->
		begin(fee_bump, store.owner[slot], slot, store.attempts[slot])
	}
	:: d_step { step == BLIND && slot < store.next && store.attempts[slot] < MAX_ATTEMPTS ->
		begin(noop, store.owner[slot], slot, store.attempts[slot])
	}
	fi
}

active [2] proctype executor() {
end:	do
	:: take(0)
	:: take(1)
	:: tend(0)
	:: tend(1)
	/* A verdict is not fenced: it counts only against an order that is still queued. */
	:: d_step { step == CHECKED && mine.kind == verdict ->
		ruled_out = (ruled_out || store.state[mine.order] == QUEUED);
		store.state[mine.order] = (store.state[mine.order] == QUEUED -> FAILED : store.state[mine.order]);
		clear(mine); step = IDLE; last_epoch[me] = 0
	}
	:: d_step { step == CHECKED && can_ask ->
#ifdef LATE_STAMP
		mine.stamp = price;
#endif
		ask()
	}
	/* The answer is late or lost. The executor goes on, unaware of its write's fate or of a takeover. */
	:: d_step { step == ASKED && mishaps > 0 -> mishaps--; step = BLIND }
	:: guess(0)
	:: guess(1)
	od
}

/* ---- Chain ---- */

inline include(tx) {
	d_step { height < N && (pool[height] & tx) -> block[height] = tx; height++ }
}

inline evict(n) {
	d_step { pool[n] != 0 && mishaps > 0 -> mishaps--; pool[n] = 0 }
}

inline orphan(from) {
	d_step { reorgs > 0 && final <= from && from < height ->
		reorgs--; height = from; block[from] = 0; block[N - 1] = 0
	}
}

active proctype chain() {
end:	do
	:: include(CALL(0))
	:: include(CALL(1))
	:: include(NOOP)
	:: evict(0)
	:: evict(1)
	:: orphan(0)
	:: orphan(1)
	:: d_step { may_fall || price == JUST_FELL -> may_fall = 0; price++ }
	od
}

/* ---- Judge ---- */

#define misreported(o) (store.state[o] == CONFIRMED && !took_effect(o) || store.state[o] == FAILED && (can_run_at(o, 0) || can_run_at(o, 1)))
#define fails_by_chance(o) (store.state[o] == FAILED && !store.retried[o] && !(o == 0 -> ruled_out : cancelled))
#define over(o) (store.state[o] >= CONFIRMED || store.state[o] == QUEUED && store.next == N)

active proctype judge() {
end:	do
	:: d_step { (PROMISES & TRUE_ENDING) && (misreported(0) || misreported(1)) -> promise(TRUE_ENDING, false) }
	:: d_step { (PROMISES & OWN_CAUSE) && (fails_by_chance(0) || fails_by_chance(1)) -> promise(OWN_CAUSE, false) }
	:: d_step { takeovers + mishaps + reorgs + may_cancel + may_fall > 0 ->
		takeovers = 0; mishaps = 0; reorgs = 0; may_cancel = 0; may_fall = 0
	}
	/* Nothing can happen any more. The search for cycles shows that every run gets here. */
	:: timeout ->
		promise(NO_GAP, final == store.next && over(0) && over(1));
		break
	od
}
