package api

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"
	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/node/threads"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// turnPoll is how often an executor asks for a turn that is another's.
	turnPoll = 500 * time.Millisecond
	// postsAtOnce bounds one shard's requests to one receiver.
	postsAtOnce = 64
	postTimeout = 15 * time.Second
	// A message is tried for retryFor. Then the turn passes to another executor, which may reach the receiver.
	retryFor      = 10 * time.Second
	maxRetryAfter = time.Minute
)

// courier delivers one shard's events to one webhook, whenever the shard's leader gives it the turn.
type courier struct {
	config.Webhook
	cluster string
	shard   *storeclient.Shard
	web     *http.Client
}

// keepDelivering runs a courier for each webhook in force and each shard, until ctx ends.
func (s *server) keepDelivering(ctx context.Context) {
	var couriers sync.WaitGroup
	defer couriers.Wait()
	var webhooks []config.Webhook
	stop := func() {}
	s.Node.Watch(ctx, func(cluster *config.Cluster) {
		if reflect.DeepEqual(cluster.Webhooks, webhooks) {
			return
		}
		stop()
		inForce, cancel := context.WithCancel(ctx)
		webhooks, stop = cluster.Webhooks, cancel
		for _, webhook := range webhooks {
			for _, shard := range s.Store.Shards {
				couriers.Go(func() { (&courier{webhook, cluster.ID, shard, newWebhookClient()}).run(inForce) })
			}
		}
	})
}

// newWebhookClient follows no redirect, so only the configuration says where events go.
func newWebhookClient() *http.Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost, transport.MaxConnsPerHost = postsAtOnce, postsAtOnce
	return &http.Client{Transport: transport, Timeout: postTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

func (c *courier) run(ctx context.Context) {
	defer c.web.CloseIdleConnections()
	for said := (wire.Delivery{Webhook: c.Name}); ctx.Err() == nil; {
		turn, refusal := read(ctx, c.shard, wire.Request{Deliver: new(said)})
		switch {
		case said.Failure != "":
			said.Failure = ""
			sleep(ctx, 2*turnPoll) // The others ask first.
		case refusal != nil:
			sleep(ctx, turnPoll)
		default:
			said.Through, said.Failure = c.deliverPage(ctx, turn)
		}
	}
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}

// deliverPage returns the number of the event up to which all are now delivered, and why the next is not, if it was tried.
func (c *courier) deliverPage(ctx context.Context, turn *wire.Reply) (through uint64, failure string) {
	wanted := wire.Events{After: turn.Cursor, Limit: maxPage, Timeout: keepAlive}
	if turn.Detail != "" { // The last turn failed. Until its event is taken, those behind it would only be repeated.
		wanted.Limit = 1
	}
	page, _, refusal := ask(ctx, c.shard, keepAlive, wire.Request{Events: &wanted})
	var err error
	switch through = turn.Cursor; {
	case refusal == nil:
		through, err = c.deliver(ctx, turn.Cursor, page.Events)
	case refusal.Code == client.CodeCursorGone:
		through, err = c.admitLoss(ctx, turn.Cursor)
	default:
		sleep(ctx, retryPause)
	}
	if err != nil {
		failure = err.Error()
	}
	return through, failure
}

// deliver sends the events that follow number after: different keys' side by side, and one key's in turn.
func (c *courier) deliver(ctx context.Context, after uint64, events []order.Event) (through uint64, err error) {
	var keys []string
	byKey, owed := map[string][]int{}, make([]bool, len(events))
	for i, e := range events {
		if owed[i] = strings.HasPrefix(e.Key, c.Prefix) && slices.Contains(c.States, e.State) && !ofFence(&e); owed[i] {
			if byKey[e.Key] = append(byKey[e.Key], i); len(byKey[e.Key]) == 1 {
				keys = append(keys, e.Key)
			}
		}
	}
	threads.Expect(len(keys))
	posts, ctx := errgroup.WithContext(ctx)
	posts.SetLimit(postsAtOnce)
	for _, key := range keys {
		posts.Go(func() error {
			for _, i := range byKey[key] {
				e := &events[i]
				if err := c.send(ctx, c.eventID(e, after+1+uint64(i)), message("order."+e.State.String(), e.At, appendEvent(nil, e, ""))); err != nil {
					return fmt.Errorf("the event of %q: %w", key, err)
				}
				owed[i] = false
			}
			return nil
		})
	}
	err = posts.Wait()
	if first := slices.Index(owed, true); first >= 0 {
		return after + uint64(first), err
	}
	return after + uint64(len(events)), err
}

// admitLoss tells the receiver that the events after a number are gone, and only then skips to the oldest that is kept.
func (c *courier) admitLoss(ctx context.Context, after uint64) (through uint64, err error) {
	oldest, refusal := read(ctx, c.shard, wire.Request{Events: &wire.Events{After: wire.Oldest, Limit: 1}})
	if refusal != nil {
		return after, errors.New(refusal.Detail)
	}
	through = oldest.Cursor - uint64(len(oldest.Events))
	notice := message("events.lost", order.TimeOf(time.Now()), fmt.Appendf(nil, `{"shard":%d}`, c.shard.Number))
	if err := c.send(ctx, c.id("lost_", through), notice); err != nil {
		return after, fmt.Errorf("the notice of lost events: %w", err)
	}
	return through, nil
}

// ofFence goes by the key only for an event from before version 5. No fence's order confirms, so that hides no fill.
func ofFence(e *order.Event) bool {
	return e.Owner == order.OfFence || e.Owner == 0 && order.IsFenceKey(e.Key) && e.State != order.Confirmed
}

// eventID names an order's end by what happened, since a restore makes it happen again under another number, and
// perhaps under another key of the same line. An event from before version 5 may have been posted under its number already.
func (c *courier) eventID(e *order.Event, number uint64) string {
	if e.Owner == 0 || e.State < order.Confirmed {
		return c.id("evt_", number)
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %s %q", c.cluster, order.FirstKey(e.Key), e.State, e.Successor))
	return fmt.Sprintf("end_%x", sum[:16])
}

// id is the same whichever executor sends the message.
func (c *courier) id(kind string, number uint64) string {
	return kind + cursor{uint64(c.shard.Number), number}.encode(c.cluster)
}

func message(kind string, at order.Time, data []byte) []byte {
	o := object{'{'}
	o.text("type", kind)
	o.time("timestamp", at)
	return append(append(o.name("data"), data...), '}')
}

func (c *courier) send(ctx context.Context, id string, body []byte) error {
	pauses := backoff.NewExponentialBackOff()
	pauses.InitialInterval = retryPause
	_, err := backoff.Retry(ctx, func() (struct{}, error) { return struct{}{}, c.post(ctx, id, body) }, backoff.WithBackOff(pauses), backoff.WithMaxElapsedTime(retryFor))
	return err
}

// post's error holds neither the URL, which may be a secret, nor the receiver's words.
func (c *courier) post(ctx context.Context, id string, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.URL, bytes.NewReader(body))
	if err != nil {
		return errors.New("the URL is not valid")
	}
	now, signatures := time.Now(), make([]string, len(c.Keys))
	for i, key := range c.Keys {
		signer, _ := standardwebhooks.NewWebhookRaw(key) // It refuses only an empty key, and signing cannot fail.
		signatures[i], _ = signer.Sign(id, now, body)
	}
	request.Header["Content-Type"] = jsonType
	request.Header.Set(standardwebhooks.HeaderWebhookID, id)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, strings.Join(signatures, " "))
	response, err := c.web.Do(request)
	if err != nil {
		return unanswered(err)
	}
	_, _ = io.CopyN(io.Discard, response.Body, maxHeaderBytes) // Only so that the connection is kept.
	_ = response.Body.Close()
	if response.StatusCode/100 == 2 {
		return nil
	}
	if seconds, err := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 32); err == nil {
		sleep(ctx, min(time.Duration(seconds)*time.Second, maxRetryAfter))
	}
	return fmt.Errorf("the receiver answered %d", response.StatusCode)
}

// unanswered words a failed request afresh, since net/http quotes the receiver's bytes, which may repeat the URL.
func unanswered(err error) error {
	if failed, ok := errors.AsType[*net.OpError](err); ok && failed.Op == "dial" {
		return errors.New("the receiver cannot be reached")
	}
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return errors.New("the receiver's certificate is not trusted for its name")
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("the receiver did not answer within %s", postTimeout)
	}
	return errors.New("the receiver broke the connection, or did not answer in valid HTTP")
}
