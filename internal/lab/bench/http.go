package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
)

// fetch makes one request, and hands over the body of a 200.
func fetch(ctx context.Context, via http.RoundTripper, method, url string, body io.Reader, use func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := via.RoundTrip(request)
	if err != nil {
		return fmt.Errorf("%s: %w", url, err)
	}
	defer func() { _ = response.Body.Close() }() // It was only read.
	if response.StatusCode != http.StatusOK {
		const shown = 300
		why, _ := io.ReadAll(io.LimitReader(response.Body, shown)) // The status says enough.
		return fmt.Errorf("%s: %s: %q", url, response.Status, why)
	}
	return use(response.Body)
}

// download saves the body of a GET.
func download(ctx context.Context, via http.RoundTripper, url, path string) error {
	return fetch(ctx, via, http.MethodGet, url, nil, func(body io.Reader) error { return save(path, body) })
}

func save(path string, from io.Reader) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, from)
	return errors.Join(err, file.Close())
}

// serve serves until stop is called.
func serve(address string, handler http.Handler) (url string, stop func(), err error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return "", nil, err
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: askLimit}
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(listener) }) // Its clients report a failure.
	return "http://" + listener.Addr().String(), func() { _ = server.Close(); serving.Wait() }, nil
}

const anyLoopbackPort = "127.0.0.1:0"
