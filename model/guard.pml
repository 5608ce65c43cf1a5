/*
 * Guarded orders: two orders, a few transactions that try them, two guards, and a chain that reorganises.
 * model/check runs it.
 *
 * A try goes by one route: plain, or in a carrier to one of the guards. Each transaction has a nonce of its
 * own, on any lane, which lane.pml covers. So here it is mined once on a fork, or its no-op is, in any order
 * and however late: miners keep everything that was ever signed.
 *
 * The store trusts only final blocks. It may start a try whenever its rule allows, so every view that it
 * could have of the other blocks is covered. A member may be skipped or revert for no reason, which covers
 * false conditions, failed updates and a carrier that runs out of gas.
 *
 * As in the ledger, a carrier is dead once its nonce is used in a final block, or its time has passed in one.
 *
 * RELATION says how the orders are tied. Defining one of these removes a safeguard:
 *   NO_TICKET            the guard runs a member whose ticket is used, as if each try had a new one
 *   NO_SET_TICKET        it runs a member whose set is won
 *   NO_PREREQUISITE      it runs a member whose prerequisite has not run
 *   NO_TIME_LIMIT        it runs a member whose time has passed
 *   TICKET_ON_REVERT     it uses the tickets of a member that reverts
 *   EARLY_MOVE           a try goes early although one on another route can still run
 *   EARLY_RIVAL          it goes early although a rival on another route can still run
 *   EARLY_UNTIE          a member names no prerequisite once that has traded in any block
 *   EARLY_TURN           an exclusive order follows one that has not traded, and can still
 *   UNFINAL_TIME         a carrier counts as dead once its time has passed in any block
 *   EARLY_FAILURE        an order fails once its newest try is void, whatever the others can do
 */

#define APART 0
#define OCO 1   /* at most one of the two may trade */
#define AFTER 2 /* order 1 may trade only after order 0 */
#define EXCLUSIVE 3 /* each trades only if the other's trade is as its check saw it */
#ifndef RELATION
#define RELATION APART
#endif
#ifndef TXS
#define TXS 3
#endif
#ifndef REORGS
#define REORGS 1
#endif

/* The promises. PROMISES selects those that a run checks. */
#define ONE_EFFECT 1  /* no fork has two trades of one order */
#define ONE_OF_SET 2  /* no fork has trades of both orders of a set */
#define IN_TURN 4     /* no order trades before its prerequisite, or out of its tag's turns */
#define TRUE_ENDING 8 /* a confirmed order has traded, and a failed one never does */
#define ALL_END 16    /* once every nonce is used in a final block, every order ends */
#ifndef PROMISES
#define PROMISES 31
#endif
#define promise(which, holds) assert(!(PROMISES & which) || (holds))

#define PLAIN 0 /* The guards are routes 1 and 2. */
#define BIT(o) (1 << (o))

/*
 * A block holds one transaction, or marks the moment at which one carrier's time passes. A place is a
 * block's number, and zero for what the fork lacks.
 */
typedef Tx {
	byte route, members;
	bit untied; /* Order 1 names no prerequisite, since that had traded in a final block, by whatever route. */
	bit saw, follows; /* Its exclusive order's check saw the other's trade, and it names the other's ticket. */
	byte mined_at, stale_at;
	byte traded, ticketed; /* the members that succeeded, and those whose tickets it used */
};

Tx tx[TXS];
byte signed_txs, height, final, reorgs = REORGS;

#define OPEN 0
#define CONFIRMED 1
#define FAILED 2
byte state[2];
hidden byte i;

#define is_final(place) (place != 0 && place <= final)
#define has(t, o) (tx[t].members & BIT(o))

#if TXS == 2
#define any(test, a, b) (test(0, a, b) || test(1, a, b))
#elif TXS == 3
#define any(test, a, b) (test(0, a, b) || test(1, a, b) || test(2, a, b))
#else
#define any(test, a, b) (test(0, a, b) || test(1, a, b) || test(2, a, b) || test(3, a, b))
#endif

/* ---- Store ---- */

#ifdef UNFINAL_TIME
#define dead(t) (is_final(tx[t].mined_at) || tx[t].stale_at != 0 && tx[t].mined_at == 0)
#else
#define dead(t) (is_final(tx[t].mined_at) || is_final(tx[t].stale_at))
#endif
#define can_run(t, o, unused) (has(t, o) && !dead(t))
#define finally_traded(t, o, unused) ((tx[t].traded & BIT(o)) && is_final(tx[t].mined_at))
#define won(o) any(finally_traded, o, 0)
#define traded_in(t, o, unused) (tx[t].traded & BIT(o))
#define has_traded(o) any(traded_in, o, 0)

/* A try that can still run is harmless only beside another with the same ticket on the same guard. */
#define unguarded_from(t, o, r) (can_run(t, o, 0) && (r == PLAIN || tx[t].route != r))
#ifdef EARLY_MOVE
#define own_tries_allow(o, r) true
#else
#define own_tries_allow(o, r) (!any(unguarded_from, o, r))
#endif

#if RELATION == OCO && defined(EARLY_RIVAL)
#define other_allows(o, r) (!won(1 - (o)))
#elif RELATION == OCO
#define other_allows(o, r) (!won(1 - (o)) && !any(unguarded_from, 1 - (o), r))
#elif RELATION == AFTER
#define other_allows(o, r) (o == 0 || r != PLAIN || won(0))
#elif RELATION == EXCLUSIVE && defined(EARLY_TURN)
#define other_allows(o, r) (!has_traded(o) && !any(unguarded_from, 1 - (o), r))
#elif RELATION == EXCLUSIVE
/* An order with an open try keeps its turn. One that has traded passes no check. */
#define open_as(t, o, behind) (can_run(t, o, 0) && tx[t].follows == behind)
#define is_first(o) (any(open_as, o, 0) || !any(open_as, o, 1) && !any(can_run, 1 - (o), 0))
#define other_allows(o, r) (!has_traded(o) && !any(unguarded_from, 1 - (o), r) && (is_first(o) || has_traded(1 - (o))))
#else
#define other_allows(o, r) true
#endif

#define may_try(o, r) (signed_txs < TXS && state[o] == OPEN && !won(o) && own_tries_allow(o, r) && other_allows(o, r))

#ifdef EARLY_UNTIE
#define entry_is_sure has_traded(0)
#else
#define entry_is_sure won(0)
#endif

inline sign(r, who) {
	tx[signed_txs].untied = RELATION == AFTER && r != PLAIN && entry_is_sure;
#if RELATION == EXCLUSIVE
	tx[signed_txs].saw = has_traded(2 - who);
	tx[signed_txs].follows = tx[signed_txs].saw && !won(2 - who);
#endif
	tx[signed_txs].route = r; tx[signed_txs].members = who; signed_txs++
}

inline carry(r) {
	if
	:: d_step { may_try(0, r) -> sign(r, BIT(0)) }
	:: d_step { may_try(1, r) -> sign(r, BIT(1)) }
	:: d_step { r != PLAIN && RELATION != EXCLUSIVE && may_try(0, r) && may_try(1, r) -> sign(r, BIT(0) | BIT(1)) }
	fi
}

#ifdef EARLY_FAILURE
#define newest_is_void(t, o, unused) (t == signed_txs - 1 && has(t, o) && dead(t))
#define may_fail(o) (any(newest_is_void, o, 0) || !any(can_run, o, 0))
#else
#define may_fail(o) (!any(can_run, o, 0))
#endif

/* An order may fail for any cause: a cancellation, its deadline, its set, or a revert. */
inline conclude(o) {
	if
	:: d_step { state[o] == OPEN && won(o) -> state[o] = CONFIRMED }
	:: d_step { state[o] == OPEN && !won(o) && may_fail(o) -> state[o] = FAILED }
	fi
}

active proctype store() {
end:	do
	:: carry(PLAIN)
	:: carry(1)
	:: carry(2)
	:: conclude(0)
	:: conclude(1)
	od
}

/* ---- Chain and guards ---- */

#define used_by(t, o, r) (tx[t].route == r && (tx[t].ticketed & BIT(o)))
#define ticket_used(o, r) any(used_by, o, r)

#ifdef NO_TICKET
#define ticket_free(t, o) true
#else
#define ticket_free(t, o) (!ticket_used(o, tx[t].route))
#endif
#if RELATION == OCO && !defined(NO_SET_TICKET)
#define tie_holds(t, o) (!ticket_used(1 - (o), tx[t].route))
#elif RELATION == AFTER && !defined(NO_PREREQUISITE)
#define tie_holds(t, o) (o == 0 || tx[t].untied || ticket_used(0, tx[t].route))
#elif RELATION == EXCLUSIVE && !defined(NO_PREREQUISITE)
#define tie_holds(t, o) (!tx[t].follows || ticket_used(1 - (o), tx[t].route))
#else
#define tie_holds(t, o) true
#endif
#ifdef NO_TIME_LIMIT
#define in_time(t) true
#else
#define in_time(t) (tx[t].stale_at == 0)
#endif
#define admitted(t, o) (has(t, o) && (tx[t].route == PLAIN || ticket_free(t, o) && tie_holds(t, o) && in_time(t)))

inline serve(t, o) {
	if
	:: admitted(t, o) ->
		promise(ONE_EFFECT, !has_traded(o));
		promise(ONE_OF_SET, RELATION != OCO || !has_traded(1 - (o)));
		promise(IN_TURN, RELATION != AFTER || o == 0 || has_traded(0));
		promise(IN_TURN, RELATION != EXCLUSIVE || tx[t].saw == has_traded(1 - (o)));
		promise(TRUE_ENDING, state[o] != FAILED);
		tx[t].traded = tx[t].traded | BIT(o);
		tx[t].ticketed = tx[t].ticketed | BIT(o)
#ifdef TICKET_ON_REVERT
	:: admitted(t, o) -> tx[t].ticketed = tx[t].ticketed | BIT(o)
#endif
	:: true /* It is skipped or reverts, or the nonce went to a no-op. */
	fi
}

inline include(t) {
	if
	:: atomic { t < signed_txs && tx[t].mined_at == 0 -> height++; tx[t].mined_at = height; serve(t, 0); serve(t, 1) }
	:: d_step { t < signed_txs && tx[t].route != PLAIN && tx[t].mined_at == 0 && tx[t].stale_at == 0 -> height++; tx[t].stale_at = height }
	fi
}

/* A new fork may even have earlier timestamps. */
inline orphan() {
	height--;
	for (i : 0 .. TXS - 1) {
		if
		:: tx[i].mined_at > height -> tx[i].mined_at = 0; tx[i].traded = 0; tx[i].ticketed = 0
		:: else
		fi;
		tx[i].stale_at = (tx[i].stale_at > height -> 0 : tx[i].stale_at)
	};
	skip
}

active proctype chain() {
end:	do
	:: include(0)
	:: include(1)
#if TXS > 2
	:: include(2)
#endif
#if TXS > 3
	:: include(3)
#endif
	:: d_step { final < height -> final++ }
	:: atomic { reorgs > 0 && final < height -> reorgs--;
		d_step { orphan() };
		do
		:: d_step { final < height -> orphan() }
		:: break
		od
	}
	od
}

/* ---- Judge ---- */

#define misreported(o) (state[o] == CONFIRMED && !has_traded(o) || state[o] == FAILED && has_traded(o))

active proctype judge() {
end:	do
	:: d_step { (PROMISES & TRUE_ENDING) && (misreported(0) || misreported(1)) -> promise(TRUE_ENDING, false) }
	:: timeout -> promise(ALL_END, state[0] != OPEN && state[1] != OPEN); break
	od
}
