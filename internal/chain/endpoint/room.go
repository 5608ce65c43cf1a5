package endpoint

import (
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// A signed call that waits for an endpoint's budget must be checked again, which spends the same quota. So
// behind a rate limit a call is checked only once there is room to send it.

const (
	// A check costs the same for one call as for many, so a signer waits until there is room for a gathering's worth of sends.
	gathering = saved * 3 / 4
	// That falls to nothing as it waits for longestTurn, so the one that has waited longest goes first.
	longestTurn = 8 * time.Second
	// reservationLasts covers a check, a signature and the journal.
	reservationLasts = time.Second
)

// reservation is room for the sends that a signer began to check at a time.
type reservation struct {
	count int
	at    time.Time
}

func (r reservation) held(now time.Time) int {
	if now.Sub(r.at) >= reservationLasts {
		return 0
	}
	return r.count
}

// Room returns how many of a signer's calls are worth checking now. It is math.MaxInt unless rate limits stand in the way.
func (s *Set) Room(signer common.Address, now time.Time) int {
	return min(s.sendRoom(signer, now), s.checkRoom(signer, now))
}

func (s *Set) sendRoom(signer common.Address, now time.Time) int {
	var room int
	var perSecond float64
	for _, e := range s.all {
		switch sends := &e.Budget.sends; {
		case !e.counts():
		case !now.Before(sends.end):
			return math.MaxInt
		case e.Budget.Rest(now) <= minRest:
			room, perSecond = room+sends.credit(now), perSecond+sends.perSecond
		}
	}
	if !slices.ContainsFunc(s.all, (*Endpoint).counts) {
		return math.MaxInt // The lane has a better word for that.
	}
	for _, r := range s.reserved {
		room -= r.held(now)
	}
	switch patience := 1 - now.Sub(s.reserved[signer].at).Seconds()/longestTurn.Seconds(); {
	case patience <= 0:
		return max(room, 1)
	case room <= 0 || float64(room) < patience*perSecond*gathering.Seconds():
		return 0
	}
	return room
}

// Reserve keeps some of the Room for a signer.
func (s *Set) Reserve(signer common.Address, count int, now time.Time) {
	s.reserved[signer] = reservation{s.reserved[signer].held(now) + count, now}
}
