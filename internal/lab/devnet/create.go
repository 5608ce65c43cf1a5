package devnet

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/internal/cli/setup"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/textfile"
	"github.com/kestrel-perps/kestrel/internal/signer/keys"
)

// layoutFile records the flags that made the cluster.
const layoutFile = "dev.json"

var shapes = map[string]Layout{
	"small": {Stores: 3, Signers: 2, Executors: 3, Keys: 4, Shards: 1},
	"brief": {Stores: 5, Signers: 3, Executors: 24, Keys: 16, Shards: 1},
}

// shaped fills in the counts from the shape.
func (l Layout) shaped() (Layout, error) {
	l.Shape = cmp.Or(l.Shape, "small")
	shape, ok := shapes[l.Shape]
	if !ok {
		return l, fmt.Errorf("the shape must be small or brief, not %q", l.Shape)
	}
	l.Stores, l.Signers = cmp.Or(l.Stores, shape.Stores), cmp.Or(l.Signers, shape.Signers)
	l.Executors, l.Shards = cmp.Or(l.Executors, shape.Executors), cmp.Or(l.Shards, shape.Shards)
	l.Keys = cmp.Or(l.Keys, len(l.KeyURIs), max(shape.Keys, l.Shards))
	return l, nil
}

// flags returns the fields that are set, in a form that can be compared and holds no secret.
func (l Layout) flags() map[string]string {
	flags := map[string]string{"shape": l.Shape}
	for name, count := range map[string]int{"stores": l.Stores, "signers": l.Signers, "executors": l.Executors, "keys": l.Keys, "shards": l.Shards} {
		if count != 0 {
			flags[name] = fmt.Sprint(count)
		}
	}
	if len(l.RPC) > 0 {
		flags["rpc"] = fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, l.RPC)))
	}
	if len(l.Models) > 0 {
		flags["chain-model"] = fmt.Sprint(slices.Sorted(slices.Values(l.Models)))
	}
	if l.Confirmations != nil {
		flags["confirmations"] = fmt.Sprint(*l.Confirmations)
	}
	if len(l.Allow) > 0 {
		flags["allow"] = fmt.Sprint(l.Allow)
	}
	if l.Private {
		flags["private"] = "true"
	}
	if l.Guard {
		flags["guard"] = "true"
	}
	if l.Stops {
		flags["watch"] = "true"
	}
	if l.Treasury {
		flags["treasury"] = "true"
	}
	if len(l.KeyURIs) > 0 {
		flags["key-uri"] = fmt.Sprint(l.KeyURIs)
	}
	maps.DeleteFunc(flags, func(_, value string) bool { return value == "" })
	return flags
}

// create builds the cluster under another name and then renames it, so that a start that was
// interrupted is never resumed with some of its stores unfounded.
func (c *Cluster) create(ctx context.Context) error {
	layout, err := c.options.shaped()
	if err != nil {
		return err
	}
	plan, files, err := c.plan(ctx, layout)
	if err != nil {
		return err
	}
	draft := config.Paths(c.path("run", "draft"))
	if err := os.RemoveAll(string(draft)); err != nil {
		return err
	}
	cluster, err := setup.Create(string(draft), plan)
	if err != nil {
		return err
	}
	for name, text := range files {
		if err := textfile.Replace(draft.Resolve(name), []byte(text+"\n")); err != nil {
			return err
		}
	}
	if err := c.found(ctx, draft, cluster.Stores); err != nil {
		return err
	}
	if err := os.Rename(string(draft), string(c.paths)); err != nil {
		return err
	}
	return c.refresh()
}

// plan returns a new cluster's plan, and the further files of its directory by name.
func (c *Cluster) plan(ctx context.Context, layout Layout) (plan setup.Plan, files map[string]string, err error) {
	chains, err := c.options.simulated()
	if err != nil {
		return plan, nil, err
	}
	plan = setup.Plan{
		Stores: layout.Stores, Signers: layout.Signers, Executors: layout.Executors, Keys: layout.Keys, Shards: layout.Shards,
		Port: c.ports.next, Confirmations: layout.Confirmations,
		Simulated: Simulators(chains), Development: true, Strength: keys.Light, Configure: c.options.Configure,
	}
	for _, address := range layout.Allow {
		plan.Allow = append(plan.Allow, config.AllowFile{To: config.Address(address)})
	}
	if plan.RemoteKeys, err = setup.RemoteKeys(ctx, c.paths, layout.KeyURIs); err != nil {
		return plan, nil, err
	}
	if plan.Chains, files, err = externalChains(ctx, layout.RPC); err != nil {
		return plan, nil, err
	}
	if layout.Treasury {
		plan.Keys, plan.Configure = plan.Keys+layout.Shards, toppingUp(layout.Shards, plan.Configure)
	}
	if layout.Guard {
		var owner common.Address
		if files[ownerFile], owner, err = newOwner(); err != nil {
			return plan, nil, err
		}
		plan.Configure = guarding(owner, layout.Allow, plan.Configure)
		for i, chain := range chains {
			plan.Simulated[i] = guardedSimulator{&simulator{chain}, owner}
		}
	}
	flags, _ := json.Marshal(layout.flags()) // Strings always encode.
	files[layoutFile] = string(flags)
	return plan, files, nil
}

func (c *Cluster) found(ctx context.Context, paths config.Paths, stores []config.Store) error {
	var group errgroup.Group
	for _, store := range stores {
		group.Go(func() error {
			command := exec.CommandContext(ctx, c.options.Binary, "store", "bootstrap", "--config", paths.Config(), "--name", store.Name)
			c.keeper.adopt(command)
			if output, err := command.CombinedOutput(); err != nil {
				return fmt.Errorf("founding %s: %w: %s", store.Name, err, strings.TrimSpace(string(output)))
			}
			return nil
		})
	}
	return group.Wait()
}

// resume refuses flags that it could only ignore, and takes the cluster's ports back.
func (c *Cluster) resume(ctx context.Context) error {
	var made map[string]string
	if err := readJSON(c.paths.Resolve(layoutFile), &made); err != nil {
		return fmt.Errorf("%s is not a development cluster: %w", c.paths, err)
	}
	asked := c.options.flags()
	for _, name := range slices.Sorted(maps.Keys(asked)) {
		if asked[name] != made[name] {
			return fmt.Errorf("the cluster in %s was not made with this --%s: leave the flag out to resume it, edit %s, or use a new directory",
				c.options.Dir, name, c.paths.Config())
		}
	}
	if err := c.refresh(); err != nil {
		return err
	}
	// The nodes of a run that was killed a moment ago may still be dying.
	return c.await(ctx, portLimit, func(context.Context) error {
		for _, node := range c.Info().Nodes {
			if err := c.ports.reclaim(node.listens); err != nil {
				return fmt.Errorf("%s cannot have its port back: %w", node.Name, err)
			}
		}
		return nil
	})
}

func readJSON(path string, into any) error {
	text, err := textfile.Read(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, into); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
