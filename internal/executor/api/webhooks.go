package api

import (
	"bytes"
	"cmp"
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

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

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
	// reportPeriod is how often the holder of a turn says how far it has come, and so bounds what a failover repeats.
	reportPeriod  = 250 * time.Millisecond
	postTimeout   = 15 * time.Second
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
	// With HTTP/1.1 a post that runs out of time closes its connection. With HTTP/2 all would go on using one that is dead.
	transport.ForceAttemptHTTP2, transport.TLSClientConfig, transport.TLSNextProto = false, nil, nil
	transport.MaxIdleConnsPerHost, transport.MaxConnsPerHost = postsAtOnce, postsAtOnce
	return &http.Client{Transport: transport, Timeout: postTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

func (c *courier) run(ctx context.Context) {
	defer c.web.CloseIdleConnections()
	for said := (wire.Delivery{Webhook: c.Name}); ctx.Err() == nil; {
		turn, refusal := read(ctx, c.shard, wire.Request{Deliver: new(said), Audience: c.Audience})
		switch {
		case said.Failure != "":
			said.Failure = ""
			sleep(ctx, 2*turnPoll) // The others ask first.
		case refusal != nil:
			sleep(ctx, turnPoll)
		default:
			var err error
			if said.Through, err = c.hold(ctx, turn); errors.Is(err, errGone) {
				said.Through, err = c.admitLoss(ctx, said.Through)
			}
			if err != nil {
				said.Failure = err.Error()
			}
		}
	}
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}

var errGone = errors.New("the next events are gone")

// hold delivers for as long as the turn lasts. It returns the number of the event up to which all are delivered, and why it gave up, if it did.
func (c *courier) hold(ctx context.Context, turn *wire.Reply) (through uint64, err error) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	box, receipts, pages, reports := newOutbox(turn.Cursor, turn.Detail != ""), make(chan receipt, postsAtOnce+1), make(chan eventPage), make(chan wire.Delivery)
	tasks.Go(func() { end(c.readOn(ctx, turn.Cursor, pages)) })
	tasks.Go(func() { c.keepReporting(ctx, reports); end(nil) })
	reportDue, retryDue := time.NewTicker(reportPeriod), time.NewTimer(0)
	defer reportDue.Stop()
	for ctx.Err() == nil {
		for l, ok := box.next(time.Now()); ok; l, ok = box.next(time.Now()) {
			tasks.Go(func() { receipts <- c.post(ctx, l) })
		}
		if box.hopeless {
			end(cmp.Or(box.failure, errors.New("the receiver refused an event that it had taken")))
		}
		if len(box.failed) > 0 || len(box.fresh) > 0 {
			retryDue.Reset(failureGap / 4)
		}
		room := pages
		if !box.hasRoom() {
			room = nil
		}
		select {
		case <-ctx.Done():
		case <-retryDue.C:
		case page := <-room:
			threads.Expect(len(page.Events))
			box.add(c.letters(page.Cursor-uint64(len(page.Events)), page.Events), page.Cursor)
		case r := <-receipts:
			box.note(r, time.Now())
		case <-reportDue.C:
			said := wire.Delivery{Webhook: c.Name}
			said.Through, said.Refused = box.progress()
			select {
			case reports <- said:
			default: // The last report is still on its way.
			}
		}
	}
	through, _ = box.progress()
	if !errors.Is(context.Cause(ctx), context.Canceled) {
		err = context.Cause(ctx)
	}
	return through, err
}

// readOn sends the shard's events to pages, until ctx ends or the next are gone.
func (c *courier) readOn(ctx context.Context, after uint64, pages chan<- eventPage) error {
	for ctx.Err() == nil {
		switch page, _, refusal := ask(ctx, c.shard, keepAlive, wire.Request{Events: &wire.Events{After: after, Limit: maxPage, Timeout: keepAlive}}); {
		case refusal != nil && refusal.Code == client.CodeCursorGone:
			return errGone
		case refusal != nil:
			sleep(ctx, retryPause)
		case len(page.Events) > 0:
			after = page.Cursor
			select {
			case pages <- eventPage{c.shard.Number, page}:
			case <-ctx.Done():
			}
		}
	}
	return nil
}

// keepReporting passes reports to the leader, until the turn is another's or the leader has been silent for long.
func (c *courier) keepReporting(ctx context.Context, reports <-chan wire.Delivery) {
	for heard := time.Now(); time.Since(heard) < maxOutage; {
		select {
		case <-ctx.Done():
			return
		case said := <-reports:
			if reply, refusal := read(ctx, c.shard, wire.Request{Deliver: &said, Audience: c.Audience}); refusal == nil {
				heard = time.Now()
			} else if reply != nil && reply.Problem == wire.Denied {
				return
			}
		}
	}
}

// letters returns the messages that the webhook is owed for the events that follow number after.
func (c *courier) letters(after uint64, events []order.Event) (owed []letter) {
	for i := range events {
		if e, number := &events[i], after+1+uint64(i); strings.HasPrefix(e.Key, c.Prefix) && slices.Contains(c.States, e.State) && !ofFence(e) && !mayBeOutdated(e) {
			owed = append(owed, letter{number, e.Key, c.eventID(e, number), message("order."+stateOfEvent(e), e.At, appendEvent(nil, e, ""))})
		}
	}
	return owed
}

// admitLoss tells the receiver that the events after a number are gone, and only then skips to the oldest that is kept.
func (c *courier) admitLoss(ctx context.Context, after uint64) (through uint64, err error) {
	oldest, refusal := read(ctx, c.shard, wire.Request{Events: &wire.Events{After: wire.Oldest, Limit: 1}})
	if refusal != nil {
		return after, errors.New(refusal.Detail)
	}
	through = oldest.Cursor - uint64(len(oldest.Events))
	notice := message("events.lost", order.TimeOf(time.Now()), fmt.Appendf(nil, `{"shard":%d}`, c.shard.Number))
	if r := c.post(ctx, letter{id: c.id("lost_", through), body: notice}); r.err != nil {
		sleep(ctx, r.retryAfter)
		return after, fmt.Errorf("the notice of lost events: %w", r.err)
	}
	return through, nil
}

// ofFence goes by the key only for an event from before version 5. No fence's order confirms, so that hides no fill.
func ofFence(e *order.Event) bool {
	return e.Owner == order.OfFence || e.Owner == 0 && order.IsFenceKey(e.Key) && e.State != order.Confirmed
}

// mayBeOutdated reports whether an open state may follow an end that the receiver has. It would be the last word, since that end keeps its ID.
func mayBeOutdated(e *order.Event) bool { return e.InRecovery && e.State < order.Confirmed }

// eventID names an order's end by what happened, since a restore makes it happen again under another number, and
// perhaps under another key of the same line. An event from before version 5 may have been posted under its number already.
// So may a corrected end from before version 8. Since then, an end that is told once more is also named by its count and its block.
func (c *courier) eventID(e *order.Event, number uint64) string {
	if e.Owner == 0 || e.State < order.Confirmed || e.Corrects && e.Told == 0 {
		return c.id("evt_", number)
	}
	name := fmt.Appendf(nil, "%q %q %s %q", c.cluster, order.FirstKey(e.Key), e.State, e.Successor)
	if e.Told > 1 {
		name = fmt.Appendf(name, " %d %x", e.Told, cmp.Or(e.Mined, &order.Inclusion{}).Block.Hash)
	}
	sum := sha256.Sum256(name)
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

// post gives an error that holds neither the URL, which may be a secret, nor the receiver's words.
func (c *courier) post(ctx context.Context, l letter) receipt {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.URL, bytes.NewReader(l.body))
	if err != nil {
		return receipt{letter: l, err: errors.New("the URL is not valid")}
	}
	now, signatures := time.Now(), make([]string, len(c.Keys))
	for i, key := range c.Keys {
		signer, _ := standardwebhooks.NewWebhookRaw(key) // It refuses only an empty key, and signing cannot fail.
		signatures[i], _ = signer.Sign(l.id, now, l.body)
	}
	request.Header["Content-Type"] = jsonType
	request.Header.Set(standardwebhooks.HeaderWebhookID, l.id)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, strings.Join(signatures, " "))
	response, err := c.web.Do(request)
	if err != nil {
		return receipt{letter: l, err: unanswered(err)}
	}
	_, _ = io.CopyN(io.Discard, response.Body, maxHeaderBytes) // Only so that the connection is kept.
	_ = response.Body.Close()
	r := receipt{letter: l, status: response.StatusCode}
	if response.StatusCode/100 != 2 {
		seconds, _ := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 32) // Zero leaves it to our back-off.
		r.err, r.retryAfter = fmt.Errorf("the receiver answered %d", response.StatusCode), min(time.Duration(seconds)*time.Second, maxRetryAfter)
	}
	return r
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
