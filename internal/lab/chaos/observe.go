package chaos

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/node/failpoint"
)

// ask makes one request to a node's ops address.
func (t *trial) ask(ctx context.Context, method, name, path string) error {
	node, _ := t.cluster.Info().Node(name)
	return askAt(ctx, method, node, path)
}

func askAt(ctx context.Context, method string, node devnet.Node, path string) error {
	request, err := http.NewRequestWithContext(ctx, method, node.Ops+path, nil)
	if err != nil {
		return err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	_ = response.Body.Close() // The status says all.
	return unless(response.StatusCode == http.StatusOK, "%s answers %s with %s", node.Name, path, response.Status)
}

// disarm is the command that undoes arm.
const disarm = "freeze/nowhere"

func arm(step failpoint.Step) string { return "freeze/" + string(step) }

// tell sets one of a node's failpoints.
func (t *trial) tell(name, command string) {
	t.await(name+" takes "+command, func(ctx context.Context) error { return t.ask(ctx, http.MethodPost, name, "/debug/"+command) })
}

func (t *trial) awaitReady(names ...string) {
	for _, name := range names {
		t.await(name+" is ready", func(ctx context.Context) error { return t.ask(ctx, http.MethodGet, name, "/readyz") })
	}
}

// status returns an error unless every shard has a leader.
func (t *trial) status(ctx context.Context) (*client.Status, error) {
	status, err := t.api.Status(ctx)
	if err != nil {
		return nil, err
	}
	for _, shard := range status.Shards {
		if shard.Leader == "" {
			return nil, fmt.Errorf("shard %d has no leader: %s", shard.Shard, shard.Problem)
		}
	}
	return status, nil
}

func (t *trial) awaitStatus(what string, condition func(*client.Status) error) {
	t.await(what, func(ctx context.Context) error {
		status, err := t.status(ctx)
		if err != nil {
			return err
		}
		return condition(status)
	})
}

// awaitLanes waits until every lane meets a condition, and returns them. The condition sees every lane each time, since it may take notes.
func (t *trial) awaitLanes(what string, condition func(client.Lane) error) (lanes []client.Lane, ok bool) {
	ok = t.await(what, func(ctx context.Context) (err error) {
		if lanes, err = t.api.Lanes(ctx); err != nil {
			return err
		}
		var unmet error
		for _, lane := range lanes {
			if err := condition(lane); err != nil && unmet == nil {
				unmet = fmt.Errorf("lane %s of %q is %s %q, mined to %d of %d: %w",
					idOf(lane), lane.Holder, lane.Health, lane.Detail, lane.MinedNonce, lane.NextNonce, err)
			}
		}
		if unmet != nil {
			return unmet
		}
		return unless(len(lanes) == len(t.info.Addresses)*len(t.chainIDs), "only %d lanes are known", len(lanes))
	})
	return lanes, ok
}

func idOf(lane client.Lane) audit.Lane { return audit.Lane{ChainID: lane.ChainID, Signer: lane.Signer} }

func anyLane(client.Lane) error { return nil }

// leader returns a shard's leader, or one of its voters if none is known just now.
func (t *trial) leader(shard int) string {
	ctx, cancel := context.WithTimeout(t.ctx, time.Second)
	defer cancel()
	if status, err := t.api.Status(ctx); err == nil && shard < len(status.Shards) && status.Shards[shard].Leader != "" {
		return status.Shards[shard].Leader
	}
	return t.voters(shard)[0]
}

func (t *trial) awaitOtherLeader(former string) {
	t.awaitStatus("another voter leads", func(s *client.Status) error { return unless(s.Shards[0].Leader != former, "%s does", former) })
}

// holder returns an executor that holds a lane, or any executor if none is known to.
func (t *trial) holder(choice int) string {
	ctx, cancel := context.WithTimeout(t.ctx, time.Second)
	defer cancel()
	if lanes, _ := t.api.Lanes(ctx); len(lanes) > 0 && lanes[choice%len(lanes)].Holder != "" {
		return lanes[choice%len(lanes)].Holder
	}
	executors := t.cluster.Names(devnet.RoleExecutor)
	return executors[choice%len(executors)]
}

func (t *trial) voters(shard int) (names []string) {
	for _, node := range t.cluster.Info().Nodes {
		if node.Role == devnet.RoleStore && node.Shard == shard {
			names = append(names, node.Name)
		}
	}
	return names
}

func without(names []string, unwanted ...string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(unwanted, name) })
}

// awaitCaughtUp waits until voters hold entries that were written after the call.
func (t *trial) awaitCaughtUp(shard int, names ...string) {
	t.awaitReady(names...)
	var floor uint64
	t.awaitStatus(fmt.Sprint(names, " have caught up"), func(status *client.Status) error {
		if floor == 0 {
			floor = status.Shards[shard].Applied
		}
		for _, name := range names {
			stores := status.Shards[shard].Stores
			i := slices.IndexFunc(stores, func(s client.Store) bool { return s.Name == name })
			if i < 0 || !stores[i].Healthy || stores[i].Match <= floor {
				return fmt.Errorf("%s is not past entry %d: %+v", name, floor, stores)
			}
		}
		return nil
	})
}

// nextNumber numbers the orders that a scenario submits itself.
func (t *trial) nextNumber() (n uint64) {
	t.locked(func() { t.probed, n = t.probed+1, t.probed })
	return n
}

// probe submits a sound order, and returns its key.
func (t *trial) probe(chainID uint64, edits ...func(*client.Request)) string {
	order := t.probes.Order(t.nextNumber()*uint64(len(t.chainIDs)) + uint64(slices.Index(t.chainIDs, chainID)))
	for _, edit := range edits {
		edit(order)
	}
	t.await("a new order is accepted", func(ctx context.Context) error {
		_, err := t.api.Submit(ctx, order)
		return err
	})
	return order.Key
}

func (t *trial) awaitOrder(key, what string, condition func(*client.Order) bool) (order *client.Order, ok bool) {
	ok = t.await(key+" "+what, func(ctx context.Context) (err error) {
		if order, err = t.api.Order(ctx, key); err != nil {
			return err
		}
		return unless(condition(order), "it is %s, at nonce %v of %s with %d attempts", order.State, nonceOf(order), order.Signer, len(order.Attempts))
	})
	return order, ok
}

// awaitEnd waits until an order has ended.
func (t *trial) awaitEnd(key string) (order *client.Order, ok bool) {
	t.finalizing(func() { order, ok = t.awaitOrder(key, "ends", func(o *client.Order) bool { return o.State.Ended() }) })
	return order, ok
}

// awaitConfirmation waits until an order has confirmed.
func (t *trial) awaitConfirmation(key string) (*client.Order, bool) {
	order, ok := t.awaitEnd(key)
	return order, ok && t.expect(order.State == client.Confirmed, "%s failed: %+v", key, order.Failure)
}

func nonceOf(o *client.Order) any {
	if o.Nonce == nil {
		return "none"
	}
	return *o.Nonce
}

// awaitFlow waits until a new order on each chain is mined.
func (t *trial) awaitFlow() {
	var keys []string
	for _, chainID := range t.chainIDs {
		keys = append(keys, t.probe(chainID))
	}
	for _, key := range keys {
		t.awaitOrder(key, "is mined", func(o *client.Order) bool { return o.Outcome == "succeeded" })
	}
}

// awaitRecovery waits until every lane is healthy, has mined all that it had signed, and new orders flow.
func (t *trial) awaitRecovery() {
	start := time.Now()
	signed := map[audit.Lane]uint64{}
	lanes, ok := t.awaitLanes("the lanes are listed", anyLane)
	if !ok {
		return
	}
	for _, lane := range lanes {
		signed[idOf(lane)] = lane.NextNonce
	}
	if t.slowBlocks() { // A reorg can leave a lane more than a gap's time can mine, so each nonce has that time to itself.
		t.awaitFalling("the lanes mine what they had signed", func(ctx context.Context) (open uint64, err error) {
			lanes, err := t.api.Lanes(ctx)
			for _, lane := range lanes {
				open += signed[idOf(lane)] - min(lane.MinedNonce, signed[idOf(lane)])
			}
			return open, err
		})
	}
	_, ok = t.awaitLanes("every lane recovers", func(lane client.Lane) error {
		return unless(lane.Health == client.Healthy && lane.MinedNonce >= signed[idOf(lane)], "it should be healthy and mined to %d", signed[idOf(lane)])
	})
	if ok {
		t.awaitFlow()
		t.logf("recovered in %s", time.Since(start).Round(time.Millisecond))
	}
}
