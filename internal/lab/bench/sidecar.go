package bench

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
)

const (
	// tallyFile travels with a loader's record.
	tallyFile    = "tally"
	maxShareSize = 1 << 20
)

// greeting is a sidecar's clock, and the chains whose histories it has.
type greeting struct {
	Now    time.Time
	Chains []uint64
}

// share is a part of the load. Start is on the coordinator's clock, which the loader's is Ahead of.
type share struct {
	Config   load.Config
	Start    time.Time
	Ahead    time.Duration
	Requests string
}

// sidecar serves a benchmark that runs on another machine. It sends load only to the cluster in its own file.
type sidecar struct {
	*site
	mu sync.Mutex
	// finish ends the latest share early.
	finish func()
}

// password admits whoever has the cluster's token, without putting that token on a plain connection.
func (s *site) password() string {
	return fmt.Sprintf("Bearer %x", sha256.Sum256([]byte("kestrel bench sidecar\n"+s.info.Token)))
}

// Sidecar serves this machine's clock, its chains' histories and shares of load, until ctx ends.
func Sidecar(ctx context.Context, address, clusterFile string, progress io.Writer) error {
	s, err := describeCluster(clusterFile)
	if err != nil {
		return err
	}
	url, stop, err := serve(address, (&sidecar{site: s, finish: func() {}}).handler())
	if err != nil {
		return err
	}
	defer stop()
	if _, err := fmt.Fprintln(progress, "the sidecar serves at", url); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}

func (s *sidecar) handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /hello", s.greet)
	mux.HandleFunc("GET /history/{chain}/{file}", s.sendHistory)
	mux.HandleFunc("POST /load", func(w http.ResponseWriter, request *http.Request) {
		if err := s.sendLoad(w, request); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	})
	mux.HandleFunc("POST /finish", func(http.ResponseWriter, *http.Request) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.finish()
	})
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte(s.password())) == 0 {
			http.Error(w, "this sidecar's cluster has another token", http.StatusUnauthorized)
			return
		}
		mux.ServeHTTP(w, request)
	})
}

func (s *sidecar) greet(w http.ResponseWriter, _ *http.Request) {
	var hello greeting
	for _, chain := range s.info.Chains {
		if hasHistory(chain) {
			hello.Chains = append(hello.Chains, chain.ChainID)
		}
	}
	hello.Now = time.Now()
	_ = json.NewEncoder(w).Encode(hello) // The caller reports a reply that does not arrive.
}

func (s *sidecar) sendHistory(w http.ResponseWriter, request *http.Request) {
	for _, chain := range s.info.Chains {
		name := request.PathValue("file")
		if request.PathValue("chain") == strconv.FormatUint(chain.ChainID, 10) && hasHistory(chain) && slices.Contains(historyFiles, name) {
			http.ServeFile(w, request, filepath.Join(chain.DataDir, name))
			return
		}
	}
	http.NotFound(w, request)
}

// shifted writes a record on the coordinator's clock.
type shifted struct {
	*audit.Record
	ahead time.Duration
}

func (s shifted) Intend(key string, at time.Time) { s.Record.Intend(key, at.Add(-s.ahead)) }

func (s shifted) Observe(t *client.Try) {
	moved := *t
	moved.Start, moved.End = t.Start.Add(-s.ahead), t.End.Add(-s.ahead)
	s.Record.Observe(&moved)
}

// sendLoad runs a share, and answers with its record and tally as a tar file.
func (s *sidecar) sendLoad(w io.Writer, request *http.Request) error {
	var part share
	// Only a body that is read to its end lets the server notice that the coordinator has gone.
	text, err := io.ReadAll(io.LimitReader(request.Body, maxShareSize))
	if err = cmp.Or(err, json.Unmarshal(text, &part)); err != nil {
		return err
	}
	record := shifted{audit.NewRecord(audit.Setup{}), part.Ahead}
	sender, err := newSender(s.api, part.Requests, record.Observe)
	if err != nil {
		return err
	}
	defer sender.Close()
	generator, err := load.New(part.Config, sender.Client, record)
	if err != nil {
		return err
	}
	s.mu.Lock()
	s.finish = generator.Finish
	s.mu.Unlock()
	if err := generator.Run(request.Context(), part.Start.Add(part.Ahead)); err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "kestrel-load-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }() // It is in the temporary directory.
	var sent bytes.Buffer
	archive := tar.NewWriter(w)
	return cmp.Or(
		gob.NewEncoder(&sent).Encode(sender.tally(generator)), save(filepath.Join(dir, tallyFile), &sent),
		record.Save(dir), archive.AddFS(os.DirFS(dir)), archive.Close(),
	)
}
