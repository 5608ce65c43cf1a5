package bench

import (
	"archive/tar"
	"bytes"
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/internal/lab/audit"
)

// clockProbes is how many round trips compare two clocks. The quickest one counts.
const clockProbes = 20

// remote is a sidecar as the coordinator sees it.
type remote struct {
	url, password string
	chains        []uint64
	// ahead is how far its clock is ahead of ours, give or take doubt.
	ahead, doubt time.Duration
}

func (m *remote) RoundTrip(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", m.password)
	return http.DefaultTransport.RoundTrip(request)
}

func (s *site) dial(ctx context.Context, url string) (*remote, error) {
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	if url = strings.TrimRight(strings.TrimSpace(url), "/"); !strings.Contains(url, "://") {
		url = "http://" + url
	}
	m := &remote{url: url, password: s.password(), doubt: askLimit}
	for range clockProbes {
		var hello greeting
		asked := time.Now()
		if err := fetch(ctx, m, http.MethodGet, url+"/hello", nil, func(body io.Reader) error { return json.NewDecoder(body).Decode(&hello) }); err != nil {
			return nil, err
		}
		if half := time.Since(asked) / 2; half < m.doubt {
			m.chains, m.ahead, m.doubt = hello.Chains, hello.Now.Sub(asked.Add(half)), half
		}
	}
	return m, nil
}

// noteDrift compares the clocks again after the load. A wait spans a loader's clock and a chain's, so it may be
// wrong by the error of each.
func (r *run) noteDrift(ctx context.Context, before *remote) error {
	after, err := r.dial(ctx, before.url)
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.clockError = max(r.clockError, 2*(before.doubt+(after.ahead-before.ahead).Abs()))
	return nil
}

// readyLoaders divides the load evenly among the sidecars.
func (r *run) readyLoaders(ctx context.Context) (func(context.Context, <-chan struct{}) error, error) {
	loaders := make([]*remote, len(r.Loaders))
	for i, url := range r.Loaders {
		var err error
		if loaders[i], err = r.dial(ctx, url); err != nil {
			return nil, err
		}
	}
	return func(ctx context.Context, finish <-chan struct{}) error {
		shares, ctx := errgroup.WithContext(ctx)
		for i, loader := range loaders {
			config := r.loadConfig()
			config.Seed, config.Stages = subSeed(config.Seed, i), slices.Clone(config.Stages)
			for n := range config.Stages {
				config.Stages[n].Rate = (config.Stages[n].Rate + i) / len(loaders)
			}
			dir := filepath.Join(r.dir, fmt.Sprint("loader-", i))
			shares.Go(func() error {
				return r.delegate(ctx, loader, share{config, r.start, loader.ahead, r.Requests}, dir, finish)
			})
		}
		return shares.Wait()
	}, nil
}

func (r *run) delegate(ctx context.Context, loader *remote, part share, dir string, finish <-chan struct{}) error {
	text, err := json.Marshal(part)
	if err != nil {
		return err
	}
	var sent tally
	done := make(chan error)
	go func() {
		done <- fetch(ctx, loader, http.MethodPost, loader.url+"/load", bytes.NewReader(text), func(body io.Reader) error { return unpack(body, dir, &sent) })
	}()
	select {
	case err = <-done:
	case <-finish:
		err = errors.Join(fetch(ctx, loader, http.MethodPost, loader.url+"/finish", nil, func(io.Reader) error { return nil }), <-done)
	}
	if err != nil {
		return err
	}
	record, err := audit.Load(dir)
	if err != nil {
		return err
	}
	r.record.Merge(record)
	r.mu.Lock()
	r.remote.add(sent)
	r.mu.Unlock()
	return r.noteDrift(ctx, loader)
}

func unpack(body io.Reader, dir string, sent *tally) error {
	for archive := tar.NewReader(body); ; {
		header, err := archive.Next()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
		case header.Name == tallyFile:
			err = gob.NewDecoder(archive).Decode(sent)
		default:
			err = save(filepath.Join(dir, filepath.Base(header.Name)), archive)
		}
		if err != nil {
			return err
		}
	}
}
