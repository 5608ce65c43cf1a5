//go:build cgo

package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net/rpc"
	"net/url"
	"os"
	"os/exec"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/signer/keys"
)

// A vendor's library runs in a child process, so that its crash fails only the calls to its own keys.

// childVariable turns a copy of this program into that child, before it reads its arguments.
const childVariable = "KESTREL_PKCS11_CHILD"

// hungAfter is how long a call may take before its child is killed. Nothing else frees its place and its locks.
const hungAfter = time.Minute

func init() {
	if os.Getenv(childVariable) != "" {
		server := rpc.NewServer()
		_ = server.RegisterName("Module", new(childKeys)) // It has a fitting method.
		server.ServeConn(pipes{untilOrphaned{os.NewFile(3, "calls")}, os.NewFile(4, "answers")})
		os.Exit(1)
	}
}

// pipes are a connection of their own, since a library may use the standard streams.
type pipes struct {
	io.Reader
	io.WriteCloser
}

// untilOrphaned ends the child with its parent, even while a call hangs.
type untilOrphaned struct{ io.Reader }

func (u untilOrphaned) Read(into []byte) (int, error) {
	n, err := u.Reader.Read(into)
	if err != nil {
		os.Exit(0)
	}
	return n, err
}

// ModuleCall asks the child for a signature, or without a digest for the key's point.
type ModuleCall struct {
	URI    string
	Paths  config.Paths
	Digest []byte
	// Refused has the PIN that the token has refused, if any. The parent keeps it, so that no later child tries it again.
	Refused []string
}

// ModuleAnswer is the child's answer to a ModuleCall.
type ModuleAnswer struct {
	Point     []byte
	R, S      *big.Int
	Failure   string
	Throttled bool
	Refused   []string
}

// childKeys holds the keys that the child has opened, by URI.
type childKeys struct{ opened sync.Map }

// Call answers the parent.
func (c *childKeys) Call(call ModuleCall, answer *ModuleAnswer) (err error) {
	found, known := c.opened.Load(call.URI)
	if !known {
		uri, _ := url.Parse(call.URI) // The parent has read it.
		if found, err = openToken(uri, call.Paths); err != nil {
			return err
		}
		found, _ = c.opened.LoadOrStore(call.URI, found)
	}
	key := found.(*tokenKey)
	key.refusedPIN(call.Refused)
	if call.Digest == nil {
		answer.Point, err = key.public()
	} else {
		answer.R, answer.S, err = key.sign(call.Digest)
	}
	answer.Refused = key.refusedPIN(nil)
	if err != nil {
		answer.Failure, answer.Throttled = err.Error(), errors.Is(err, keys.ErrThrottled)
	}
	return nil
}

// refusedPIN returns the PIN that the token has refused, if any. It takes that of an earlier child, unless it knows of its own.
func (t *token) refusedPIN(earlier []string) []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.refused == nil {
		t.refused = earlier
	}
	return t.refused
}

// moduleProcess is the parent's side of one module's child.
type moduleProcess struct {
	path      string
	hungAfter time.Duration
	// refused has the Refused of each token, by its label.
	refused sync.Map

	mu        sync.Mutex
	child     *moduleChild
	startedAt time.Time
	// ended says how the last child did, and is nil while one runs.
	ended error
}

// moduleChild is one start of that process.
type moduleChild struct {
	client  *rpc.Client
	process *os.Process
}

// call kills the child if it has not answered within a limit, even if nobody waits for that any more.
func (c *moduleChild) call(call ModuleCall, answer *ModuleAnswer, limit time.Duration) <-chan error {
	ended := make(chan error, 1)
	go func() {
		defer time.AfterFunc(limit, func() { _ = c.process.Kill() }).Stop() // It may have ended already.
		ended <- c.client.Call("Module.Call", call, answer)
	}()
	return ended
}

// running starts a child if there is none. One that keeps crashing is started once in a restartPeriod.
func (p *moduleProcess) running() (*moduleChild, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.startedAt.IsZero() || p.ended != nil && time.Since(p.startedAt) >= restartPeriod {
		if p.startedAt, p.ended = time.Now(), p.start(); p.ended != nil {
			p.ended = fmt.Errorf("starting a process for %s: %w", p.path, p.ended)
		}
	}
	return p.child, p.ended
}

func (p *moduleProcess) start() error {
	program := "/proc/self/exe" // It is still this build after an upgrade has replaced the file.
	if _, err := os.Stat(program); err != nil {
		if program, err = os.Executable(); err != nil {
			return err
		}
	}
	calls, toChild, err := os.Pipe()
	if err != nil {
		return err
	}
	fromChild, answers, err := os.Pipe()
	child := &exec.Cmd{
		Path: program, Args: []string{"kestrel-pkcs11", p.path}, Env: append(os.Environ(), childVariable+"=1"),
		Stderr: os.Stderr, ExtraFiles: []*os.File{calls, answers},
	}
	if err == nil {
		err = child.Start()
	}
	_, _ = calls.Close(), answers.Close()
	if err != nil { // The child has its own copies.
		_, _ = toChild.Close(), fromChild.Close()
		return err
	}
	client := rpc.NewClient(pipes{fromChild, toChild})
	p.child = &moduleChild{client, child.Process}
	go func() {
		_ = child.Wait()                         // Its state says how it ended.
		_, _ = client.Close(), fromChild.Close() // Calls end even if a process of the library's has inherited the pipes.
		p.mu.Lock()
		defer p.mu.Unlock()
		p.ended = fmt.Errorf("the process of %s has ended with %s, and is started again", p.path, child.ProcessState)
	}()
	return nil
}

// childKey is a key on a token, as the parent has it.
type childKey struct {
	process *moduleProcess
	label   string
	named   ModuleCall
}

// openPKCS11 also returns a name for the token. The module is loaded at its first use, since that may fail or hang.
func (s *Stores) openPKCS11(uri *url.URL) (device, string, error) {
	_, module, label, err := parseToken(uri, s.Paths)
	if err != nil {
		return nil, "", err
	}
	process, _ := s.modules.LoadOrStore(module, &moduleProcess{path: module, hungAfter: cmp.Or(s.hungAfter, hungAfter)})
	return &childKey{process.(*moduleProcess), label, ModuleCall{URI: uri.String(), Paths: s.Paths}}, module + " " + label, nil
}

func (k *childKey) call(ctx context.Context, digest []byte) (ModuleAnswer, error) {
	child, err := k.process.running()
	if err != nil {
		return ModuleAnswer{}, err
	}
	call, answer := k.named, new(ModuleAnswer)
	refused, _ := k.process.refused.Load(k.label)
	call.Digest = digest
	call.Refused, _ = refused.([]string) // It is nil if there is none.
	select {
	case <-ctx.Done():
		return ModuleAnswer{}, fmt.Errorf("%s does not answer: %w", k.process.path, ctx.Err())
	case err = <-child.call(call, answer, k.process.hungAfter):
	}
	if _, answered := errors.AsType[rpc.ServerError](err); err != nil && !answered {
		err = fmt.Errorf("the process of %s has ended: %w", k.process.path, err)
	} else if answer.Throttled {
		err = keys.ErrThrottled
	} else if answer.Failure != "" {
		err = errors.New(answer.Failure)
	}
	if answer.Refused != nil {
		k.process.refused.Store(k.label, answer.Refused)
	}
	return *answer, err
}

func (k *childKey) public(ctx context.Context) ([]byte, error) {
	answer, err := k.call(ctx, nil)
	return answer.Point, err
}

// sign cannot be interrupted. A token that hangs keeps its places in the queue until its child is killed, so the threads that wait for it are bounded.
func (k *childKey) sign(ctx context.Context, digest common.Hash) (r, s *big.Int, err error) {
	answer, err := k.call(context.WithoutCancel(ctx), digest[:])
	return answer.R, answer.S, err
}
