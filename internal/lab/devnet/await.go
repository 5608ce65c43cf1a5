package devnet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
)

const (
	pollPeriod = 20 * time.Millisecond
	// probeTimeout keeps one paused node from using up the whole wait.
	probeTimeout = 2 * time.Second
	startLimit   = 2 * time.Minute
	portLimit    = 3 * time.Second
	// resumeLimit is how long a cluster that resumes waits for its lanes, which may be rightly
	// unhealthy, as when they are unfunded.
	resumeLimit = 5 * time.Second
)

var errTimedOut = errors.New("gave up")

func (c *Cluster) awaitService(ctx context.Context) error {
	err := c.await(ctx, startLimit, c.executorsServe)
	switch {
	case err != nil || len(c.Names(RoleChain)) == 0:
		return err
	case !c.Resumed:
		return c.AwaitLanes(ctx)
	}
	if err := c.await(ctx, resumeLimit, c.lanesHealthy); !errors.Is(err, errTimedOut) {
		return err
	}
	return nil
}

// AwaitLanes returns once every running executor serves, and reports every lane as healthy or as
// stopped by an operator.
func (c *Cluster) AwaitLanes(ctx context.Context) error {
	return c.await(ctx, startLimit, c.lanesHealthy)
}

// await polls until a condition holds. It ends early if a node fails meanwhile.
func (c *Cluster) await(ctx context.Context, limit time.Duration, condition func(context.Context) error) error {
	var watched []*process
	c.mu.Lock()
	for _, p := range c.processes {
		if !p.expected.Load() && (p.running() || !c.serving) {
			watched = append(watched, p)
		}
	}
	c.mu.Unlock()
	for deadline := time.Now().Add(limit); ; {
		err := condition(ctx)
		for _, p := range watched {
			if !p.running() && !p.expected.Load() {
				return c.obituary(p)
			}
		}
		switch {
		case err == nil || errors.Is(err, errRevoked):
			return err
		case time.Now().After(deadline):
			return fmt.Errorf("%w after %s: %w", errTimedOut, limit, err)
		case load.Sleep(ctx, pollPeriod) != nil:
			return fmt.Errorf("%w while waiting: %w", ctx.Err(), err)
		}
	}
}

// chainsServe asks the control endpoints, which no fault touches.
func (c *Cluster) chainsServe(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	for _, chain := range c.Info().Chains {
		if chain.Control == "" {
			continue
		}
		control, err := simchain.NewControl(chain.Control)
		if err == nil {
			_, err = control.Status(ctx)
		}
		if err != nil {
			return fmt.Errorf("chain %d: %w", chain.ChainID, err)
		}
	}
	return nil
}

func (c *Cluster) executorsServe(ctx context.Context) error {
	return c.everyLane(ctx, func(*client.Lane) bool { return true })
}

func (c *Cluster) lanesHealthy(ctx context.Context) error {
	return c.everyLane(ctx, func(lane *client.Lane) bool {
		return lane.Health == client.Healthy || lane.Health == string(client.Paused) || lane.Health == string(client.Draining)
	})
}

func (c *Cluster) everyLane(ctx context.Context, good func(*client.Lane) bool) error {
	info := c.Info()
	for _, node := range info.Nodes {
		if node.Role != RoleExecutor || !c.Running(node.Name) {
			continue
		}
		lanes, err := getLanes(ctx, node.Ops, info.Token)
		if err != nil {
			return fmt.Errorf("%s: %w", node.Name, err)
		}
		if want := len(info.Addresses) * len(info.Chains); len(lanes) < want {
			return fmt.Errorf("%s knows %d of %d lanes", node.Name, len(lanes), want)
		}
		for i := range lanes {
			if lane := &lanes[i]; !good(lane) {
				return fmt.Errorf("lane %d/%s is %s %s", lane.ChainID, lane.Signer, lane.Health, lane.Detail)
			}
		}
	}
	return nil
}

var errRevoked = errors.New("the API refuses the token in cluster/operator/admin.token: put an admin token there")

// getLanes asks one executor once, where the client would retry and try others.
func getLanes(ctx context.Context, api, token string) ([]client.Lane, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, api+"/v1/lanes", nil)
	if err != nil {
		return nil, err
	}
	request.Close = true
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }() // It was only read.
	switch response.StatusCode {
	case http.StatusOK:
		var list client.LaneList
		err := json.NewDecoder(response.Body).Decode(&list)
		return list.Lanes, err
	case http.StatusUnauthorized:
		return nil, errRevoked
	default:
		return nil, errors.New(response.Status)
	}
}
