package quota

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const step = 10 * time.Millisecond

// cluster is 24 executors and a leader, before a provider that saves up a second's units.
// The last follows the chain, and 16 have lanes with an endless backlog.
type cluster struct {
	now      time.Time
	pool     *Pool
	accounts [24]Account
	// perSecond is the provider's limit, and strays the share of requests that it refuses whatever their rate.
	perSecond, credit, strays float64
	dice                      *rand.Rand
	// unheeded means that the accounts hear of no refusal.
	unheeded bool
	// follows and sweeps are the units a second that the follower wants, and owed those that it has yet to spend.
	follows, sweeps float64
	owed            [Kinds]float64
	// mostOrders is the largest batch, and urgent the lanes whose batches are.
	mostOrders, urgent int
	unsent             [16]int
	// Those are of two shards. Each one's leader hands out batches in turn, and no faster than they are paid for.
	shards [2]shard

	through [Kinds]float64
	refused float64
}

type shard struct {
	paidAt time.Time
	// waiting are the lanes that have room, oldest first.
	waiting []int
}

// hands reports whether the leader gives a batch to a lane that has room for so many orders.
func (s *shard) hands(lane, orders int, a *Account, mostOwed time.Duration, now time.Time) bool {
	perSecond := OrdersPerSecond([]*Account{a}, now)
	if orders == 0 || math.IsInf(perSecond, 1) {
		s.waiting = slices.DeleteFunc(s.waiting, func(i int) bool { return i == lane })
		return orders > 0
	}
	if !slices.Contains(s.waiting, lane) {
		s.waiting = append(s.waiting, lane)
	}
	const ahead = 250 * time.Millisecond
	owed := max(s.paidAt.Sub(now), 0)
	if owed > ahead || !slices.Contains(s.waiting[:min(len(s.waiting), 4)], lane) {
		return false
	}
	s.waiting = slices.DeleteFunc(s.waiting, func(i int) bool { return i == lane })
	cost := time.Duration(float64(orders) / perSecond * float64(time.Second))
	if cost >= ahead/2 {
		owed = ahead
	}
	s.paidAt = now.Add(min(owed+cost, mostOwed))
	return true
}

func newCluster(perSecond float64) *cluster {
	return &cluster{now: time.Unix(1e9, 0), pool: new(Pool), perSecond: perSecond, dice: rand.New(rand.NewPCG(1, 2)), follows: perSecond / 4, mostOrders: 40}
}

// request returns the units that got through.
func (c *cluster) request(a *Account, kind Kind, units float64) float64 {
	if a.Spend(kind, units, c.now) > 0 {
		return 0
	}
	through := min(units, c.credit)
	if c.dice.Float64() < c.strays {
		through = 0
	}
	if !c.unheeded {
		a.Answered(kind, through, units-through, false)
	}
	c.credit, c.through[kind], c.refused = c.credit-through, c.through[kind]+through, c.refused+units-through
	return through
}

func (c *cluster) work(i int, a *Account) {
	if i == len(c.accounts)-1 {
		for _, kind := range []Kind{Follow, Sweep} {
			if c.owed[kind] >= 250 {
				c.owed[kind] -= c.request(a, kind, min(c.owed[kind], float64(a.MostCalls(kind))*26))
			}
		}
	}
	if i >= 16 {
		return
	}
	if c.unsent[i] > 0 {
		c.unsent[i] -= int(c.request(a, Send, float64(50*a.Sends(c.unsent[i], c.now))) / 50)
		return
	}
	room := a.Room(Check, a.OrderCalls(), c.now)
	orders, kind, leader, mostOwed := min(room, c.mostOrders), Check, &c.shards[0], time.Second
	if room > 0 {
		orders = max(orders, int(min(a.BurstOrders(a.OrderCalls()), float64(c.mostOrders))))
	}
	if i < c.urgent {
		kind, leader, mostOwed = Urgent, &c.shards[1], time.Second/2
	}
	if room == 0 { // As a lane's endpoints do, whether or not it has orders.
		a.Hold(Check, c.now)
	}
	paced := c.pool != nil && (kind == Check || Pools{0: c.pool}.ShareCredit())
	if paced && !leader.hands(i, orders, a, mostOwed, c.now) || orders == 0 {
		return
	}
	a.Promise(orders, kind == Urgent, c.now)
	if units := float64(78 * orders); c.request(a, kind, units) == units {
		c.unsent[i] = orders - int(c.request(a, Send, float64(50*a.Sends(orders, c.now)))/50)
	}
}

// run returns the units a second that got through by kind, their sum, and those that were refused.
func (c *cluster) run(d time.Duration) (through [Kinds]float64, sum, refused float64) {
	c.through, c.refused = [Kinds]float64{}, 0
	for tick := range int(d / step) {
		c.now, c.credit = c.now.Add(step), min(c.credit+c.perSecond*step.Seconds(), c.perSecond)
		c.owed[Follow], c.owed[Sweep] = c.owed[Follow]+c.follows*step.Seconds(), c.owed[Sweep]+c.sweeps*step.Seconds()
		for i := range c.accounts {
			a := &c.accounts[i]
			if (tick+i)%10 != 0 {
				if i == len(c.accounts)-1 { // The follower soon repeats what was refused.
					c.work(i, a)
				}
				continue
			}
			if c.pool != nil {
				a.Shared(c.pool.Hear(fmt.Sprint(i), new(a.Use(c.now)), c.now), c.now)
			}
			a.Review(c.now)
			c.work(i, a)
		}
	}
	for kind := range Kinds {
		through[kind] = c.through[kind] / d.Seconds()
		sum += through[kind]
	}
	return through, sum, c.refused / d.Seconds()
}

func TestExecutorsUseMostOfAQuotaAndFollowingComesFirst(t *testing.T) {
	for _, perSecond := range []float64{2600, 10_000, 40_000} {
		for _, configured := range []bool{false, true} {
			c := newCluster(perSecond)
			for i := range c.accounts {
				if configured {
					c.accounts[i].Plan = Plan{PerSecond: perSecond, Weights: map[string]float64{"eth_call": 26, "eth_sendrawtransaction": 50}}
				}
			}
			c.run(10 * time.Second)
			through, sum, refused := c.run(2 * time.Minute)
			t.Logf("of %.0f, configured %t: %.0f through, %.0f refused, %.0f", perSecond, configured, sum, refused, through)
			if sum < 0.85*perSecond || refused > 0.15*perSecond || through[Follow] < 0.98*c.follows || through[Send] < 0.5*through[Check] {
				t.Errorf("of %.0f, configured %t: %.0f got through, and %.0f were refused", perSecond, configured, through, refused)
			}
		}
	}
}

func TestEveryKindKeepsItsFloorWhileAllWantMore(t *testing.T) {
	c := newCluster(10_000)
	c.follows, c.sweeps, c.urgent = 1e6, 1e6, 4
	c.run(10 * time.Second)
	through, _, _ := c.run(time.Minute)
	for _, kind := range []Kind{Follow, Urgent, Check, Sweep} {
		if through[kind] < 0.7*floors[kind]*c.perSecond {
			t.Errorf("%s gets %.0f, of %.0f", kind, through[kind], through)
		}
	}
	if through[Send] < 0.5*(through[Urgent]+through[Check]) {
		t.Errorf("checked orders are not sent: %.0f", through)
	}
}

func TestUrgentChecksComeBeforeOthers(t *testing.T) {
	c := newCluster(10_000)
	c.urgent = 4
	c.run(10 * time.Second)
	if through, _, _ := c.run(time.Minute); through[Urgent] < 1.5*through[Check] {
		t.Errorf("four lanes of urgent orders and twelve of others get %.0f", through)
	}
}

func TestAQuotaThatFallsToATenthIsFollowedDownAndUp(t *testing.T) {
	c := newCluster(40_000)
	c.follows = 1000
	c.run(30 * time.Second)
	c.perSecond = 4000
	c.run(5 * time.Second)
	if through, sum, refused := c.run(30 * time.Second); sum < 3200 || refused > 1000 || through[Follow] < 950 {
		t.Errorf("of 4,000, %.0f got through, and %.0f were refused", through, refused)
	}
	c.perSecond = 40_000
	c.run(35 * time.Second)
	if _, sum, _ := c.run(10 * time.Second); sum < 30_000 {
		t.Errorf("of 40,000, %.0f got through", sum)
	}
}

func TestRefusalsThatComeAtAnyRateAreNoLimit(t *testing.T) {
	for _, strays := range []float64{0.02, 0.1, 0.2, 0.5} {
		c := newCluster(1e9)
		c.follows, c.strays, c.mostOrders = 0, strays, 5
		unheeding := *c
		unheeding.unheeded, unheeding.pool = true, new(Pool)
		_, most, _ := unheeding.run(2 * time.Minute)
		_, sum, _ := c.run(2 * time.Minute)
		t.Logf("with a share of %.2f refused, %.0f of %.0f got through", strays, sum, most)
		if sum < 0.7*most {
			t.Fail()
		}
	}
}

func TestExecutorsWithNoLeaderToShareAQuotaStillUseIt(t *testing.T) {
	c := newCluster(10_000)
	c.pool = nil
	c.run(10 * time.Second)
	through, sum, refused := c.run(2 * time.Minute)
	t.Logf("%.0f through, %.0f refused", through, refused)
	if sum < 8000 || through[Follow] < 0.9*c.follows {
		t.Errorf("%.0f got through, and %.0f were refused", through, refused)
	}
}

func TestANewLeaderGoesOnFromTheLastOnesLimit(t *testing.T) {
	c := newCluster(10_000)
	c.run(30 * time.Second)
	c.pool = new(Pool)
	if c.run(500 * time.Millisecond); !c.accounts[3].Limited() {
		t.Error("the limit is forgotten")
	}
}

// quiet has the cluster only follow the chain, with no limit on the provider.
func quiet() *cluster {
	c := newCluster(1e9)
	c.follows, c.mostOrders = 2600, 0
	return c
}

func TestStrayRefusalsDoNotLimitAQuietCluster(t *testing.T) {
	c := quiet()
	c.strays = 0.02
	for second := range 600 {
		if c.run(time.Second); c.accounts[0].Limited() {
			t.Fatalf("after %d s the limit is %.0f", second, c.pool.limit)
		}
	}
}

func TestALimitThatAPassingTroubleShowedIsSoonOutgrown(t *testing.T) {
	c := quiet()
	c.run(20 * time.Second)
	c.strays = 0.5
	for began := c.now; !c.accounts[0].Limited(); c.run(100 * time.Millisecond) {
		if c.now.Sub(began) > time.Minute {
			t.Fatal("no limit was learnt")
		}
	}
	c.strays = 0
	if c.run(11 * time.Second); c.accounts[0].Limited() && c.pool.limit < 10*c.follows {
		t.Errorf("the limit is still %.0f", c.pool.limit)
	}
}

func TestRefusalsAtTheLimitAreNotTakenForRandomOnes(t *testing.T) {
	var e estimate
	now := time.Unix(1e9, 0)
	for round := range 100 {
		now = now.Add(roundPeriod)
		if e.add(tally{through: 2000, refused: 1000}, 0, now); e.limit(now) > 10_000 || round > 10 && e.limit(now) == 0 {
			t.Fatalf("after %d rounds at 10,000 a second, the limit is %.0f", round, e.limit(now))
		}
	}
}
