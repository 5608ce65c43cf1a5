// Command recorder stands between any client and a `kestrel dev` cluster, and saves a record for `kestrel audit`.
//
//	recorder CLUSTER OUT
//
// It writes OUT/cluster.json, which is the cluster's own with a recording proxy in place of each
// executor. When its input ends, it collects the journals and saves the record in OUT.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log"
	"net/http/httptest"
	"os"
	"path/filepath"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/node/textfile"
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: recorder CLUSTER OUT")
	}
	if err := run(context.Background(), os.Args[1], os.Args[2]); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, cluster, out string) error {
	info, err := devnet.ReadInfo(cluster)
	if err != nil {
		return err
	}
	var setup audit.Setup
	for _, chain := range info.Chains {
		setup.Chains = append(setup.Chains, audit.ChainOf(simchain.Default(chain.ChainID), chain.DataDir))
	}
	record, api := audit.NewRecord(setup), client.Config{URLs: info.API, Token: info.Token}
	stopFollowing, err := record.Follow(ctx, api)
	if err != nil {
		return err
	}
	if err = serve(info, record, out); err == nil {
		err = record.Collect(ctx, api, audit.GapLimit)
	}
	return errors.Join(err, stopFollowing(), record.Save(out))
}

// serve returns once the input has ended and every request is recorded.
func serve(info devnet.Info, record *audit.Record, out string) error {
	executors := info.API
	info.API = nil
	for _, executor := range executors {
		server := httptest.NewServer(proxy{executor, record.Observe})
		defer server.Close()
		info.API = append(info.API, server.URL)
	}
	text, _ := json.Marshal(info) // Strings and numbers always encode.
	if err := textfile.Replace(filepath.Join(out, "cluster.json"), text); err != nil {
		return err
	}
	_, err := io.Copy(io.Discard, os.Stdin)
	return err
}
