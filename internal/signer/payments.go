package signer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/textfile"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/treasury"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// paymentsFile is in a signer's data directory.
const paymentsFile = "treasury-payments"

// payments keeps a signer's book on its disk, so that neither a restart nor a restore of the stores renews the cap.
type payments struct {
	path string

	mu      sync.Mutex
	book    treasury.Book
	counted Counted
	unsaved bool
}

func newPayments(path string) *payments { return &payments{path: path, counted: Counted{}} }

func (p *payments) load() error {
	data, err := os.ReadFile(p.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var saved wire.Payments
	if _, err := saved.UnmarshalMsg(data); err != nil {
		return err
	}
	p.book.Merge(order.TimeOf(time.Now()), saved.List...)
	return nil
}

// save needs the lock.
func (p *payments) save() error {
	data, err := (&wire.Payments{List: p.book.Payments()}).MarshalMsg(nil)
	if err == nil {
		err = textfile.Replace(p.path, data)
	}
	p.unsaved = err != nil
	return err
}

// charge is Charge, with the book saved.
func (p *payments) charge(request *wire.Sign, rules *policy.Rules) (*wire.Sign, *wire.Refusal) {
	p.mu.Lock()
	defer p.mu.Unlock()
	prefix, refusal := Charge(request, rules, &p.book, p.counted, order.TimeOf(time.Now()))
	if refusal != nil {
		return nil, refusal
	}
	if err := p.save(); err != nil {
		return nil, abstain(request, fmt.Sprint("this signer cannot record the treasury's payments: ", err))
	}
	return prefix, nil
}

// exchange takes a leader's payments, and returns all that this signer knows of.
func (p *payments) exchange(shard int, told *wire.Payments) (known *wire.Payments, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.counted[shard] = told
	if p.book.Merge(order.TimeOf(time.Now()), told.List...) || p.unsaved {
		err = p.save()
	}
	return &wire.Payments{List: p.book.Payments()}, err
}

func (s *signer) answerPayments(shard int, told *wire.Payments) {
	known, err := s.payments.exchange(shard, told)
	if err != nil {
		s.log.Warn("cannot record the treasury's payments", "error", err)
	}
	s.stores.Shards[shard].Send(&wire.Message{Payments: known})
}
