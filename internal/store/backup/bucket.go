package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/kestrel-perps/kestrel/internal/node/awskeys"
)

const (
	// bucketTries is low, because the writer tries again itself, and says why meanwhile. readTries last about
	// readPatience, because one call that fails ends a restore.
	bucketTries, readTries  = 3, 60
	readPatience, readPause = 30 * time.Second, 500 * time.Millisecond
	// pageTimeout bounds each page of a listing. The whole of days of log may take any time.
	pageTimeout = time.Minute
	// listingLag is well above that of the buckets which are known to list late.
	listingLag = 30 * time.Second
	// An upload shows progress only as it fills the buffers on its way, which hold up to bufferedBytes. At first it is given the time
	// to empty them at usualRate, in bytes a second, and then at half the rate each time, down to leastRate.
	bufferedBytes, usualRate, leastRate = 8 << 20, 256 << 10, 8 << 10
)

// bucket is a Target in a store that speaks S3.
type bucket struct {
	// uploader sets no limit of its own on the wait for a reply.
	client, uploader *minio.Client
	name, prefix     string
	// reading means that it was opened for a Reading.
	reading bool
	// silence, unless zero, replaces downloadSilence.
	silence time.Duration
	repeats atomic.Uint64
	dated   dated
}

// dated is a transport that keeps the date of the last reply that was a success.
type dated struct {
	*http.Transport
	last atomic.Value
}

func (d *dated) RoundTrip(request *http.Request) (*http.Response, error) {
	reply, err := d.Transport.RoundTrip(request)
	if err == nil && reply.StatusCode/100 == 2 {
		date, _ := http.ParseTime(reply.Header.Get("Date")) // It is zero if there is none.
		d.last.Store(date)
	}
	return reply, err
}

// signed gives an error where the library would go on without credentials.
type signed struct{ credentials.Chain }

func (s *signed) RetrieveWithCredContext(with *credentials.CredContext) (credentials.Value, error) {
	found, err := s.Chain.RetrieveWithCredContext(with)
	if err == nil && found.SignerType.IsAnonymous() {
		err = errors.New("no credentials for the bucket were found: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	return found, err
}

// writtenKeys is for another provider. Like the library's own, it looks for them at the first request.
type writtenKeys struct{ credentials.Static }

func (*writtenKeys) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	found, err := awskeys.Written(context.Background())
	return credentials.Value{AccessKeyID: found.AccessKeyID, SecretAccessKey: found.SecretAccessKey, SessionToken: found.SessionToken, SignerType: credentials.SignatureV4}, err
}

// openBucket repeats none of text in an error, in case it holds a secret.
func openBucket(text string, reading bool) (*bucket, error) {
	address, err := url.Parse(text)
	if err != nil || address.Host == "" || address.User != nil {
		return nil, errors.New("write an object store as s3://BUCKET/PREFIX, and put its credentials in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	query := address.Query()
	for name := range query {
		if name != "endpoint" && name != "region" {
			return nil, fmt.Errorf("an s3:// target takes endpoint and region, and not %q", name)
		}
	}
	endpoint, err := url.Parse(cmp.Or(query.Get("endpoint"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("write an s3:// target's endpoint as https://HOST or http://HOST:PORT")
	}
	var source credentials.Provider = &writtenKeys{}
	if query.Get("endpoint") == "" {
		source = &signed{credentials.Chain{Providers: []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}, &credentials.IAM{}}}}
	}
	b := &bucket{reading: reading, name: address.Host, prefix: strings.TrimPrefix(strings.Trim(address.Path, "/")+"/", "/")}
	tries := bucketTries
	if reading {
		tries = readTries
	}
	options := minio.Options{
		Creds: credentials.New(source), Secure: endpoint.Scheme == "https",
		Region: cmp.Or(query.Get("region"), os.Getenv("AWS_REGION")), MaxRetries: tries, Transport: &b.dated,
	}
	if b.dated.Transport, err = minio.DefaultTransport(options.Secure); err != nil {
		return nil, err
	}
	if b.client, err = minio.New(endpoint.Host, &options); err != nil {
		return nil, err
	}
	transport, err := minio.DefaultTransport(options.Secure)
	if err != nil {
		return nil, err
	}
	transport.ResponseHeaderTimeout, options.Transport = 0, transport
	b.uploader, err = minio.New(endpoint.Host, &options)
	return b, err
}

// patiently repeats a reading's call where the library's tries do not: for a reply that is cut, and for its question of the bucket's region.
func (b *bucket) patiently(ctx context.Context, call func() error) error {
	for try, began := 1, time.Now(); ; try++ {
		err := call()
		if !b.reading || !mayPass(err) || try > 1 && time.Since(began) >= readPatience {
			return err
		}
		select {
		case <-time.After(readPause):
		case <-ctx.Done():
			return err
		}
	}
}

// mayPass reports whether an error is that of a bucket which is busy or away.
func mayPass(err error) bool {
	_, away := errors.AsType[net.Error](err)
	status := minio.ToErrorResponse(err).StatusCode
	return away || errors.Is(err, io.ErrUnexpectedEOF) || status/100 == 5 || status == http.StatusTooManyRequests || status == http.StatusRequestTimeout
}

var errRefused = errors.New("the bucket refuses it")

func (b *bucket) Put(ctx context.Context, name string, content *io.SectionReader) error {
	buffered := time.Duration(min(content.Size(), bufferedBytes)) * time.Second
	for patience := callTimeout + buffered/usualRate; ; patience *= 2 {
		if err := b.put(ctx, name, content, patience); !errors.Is(err, errSilent) || patience >= buffered/leastRate {
			return err
		}
		b.repeats.Add(1)
	}
}

func (b *bucket) Repeats() uint64 { return b.repeats.Load() }

func (b *bucket) put(ctx context.Context, name string, content *io.SectionReader, patience time.Duration) error {
	ctx, alarm := withAlarm(ctx, patience)
	var total atomic.Int64
	progress := alarm.watch(readerFunc(func(sent []byte) (int, error) {
		if total.Add(int64(len(sent))) > content.Size() { // The library is trying again.
			b.repeats.Add(1)
		}
		return len(sent), nil
	}), patience)
	_, err := b.uploader.PutObject(ctx, b.name, b.prefix+name, io.NewSectionReader(content, 0, content.Size()), content.Size(), minio.PutObjectOptions{SendContentMd5: true, Progress: progress})
	err = alarm.stop(err)
	if minio.ToErrorResponse(err).StatusCode/100 == 4 {
		return fmt.Errorf("%w: %w", errRefused, err)
	}
	return err
}

func (b *bucket) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	d := &download{ctx: ctx, bucket: b, name: name}
	if err := d.open(); err != nil {
		return nil, err
	}
	return d, nil
}

func (b *bucket) Size(ctx context.Context, name string) (int64, error) {
	info, err := b.client.StatObject(ctx, b.name, b.prefix+name, minio.StatObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return 0, fs.ErrNotExist
	}
	return info.Size, err
}

func (b *bucket) List(ctx context.Context, prefix string) (listed []Stored, err error) {
	err = b.patiently(ctx, func() (err error) {
		listed, err = b.list(ctx, prefix)
		return err
	})
	return listed, err
}

func (b *bucket) list(ctx context.Context, prefix string) (listed []Stored, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stalled := time.AfterFunc(pageTimeout, func() { cancel(context.DeadlineExceeded) })
	defer stalled.Stop()
	for info := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + prefix, Recursive: true}) {
		stalled.Reset(pageTimeout)
		if info.Err != nil {
			return nil, cmp.Or(context.Cause(ctx), info.Err)
		}
		listed = append(listed, Stored{strings.TrimPrefix(info.Key, b.prefix), info.Size, info.LastModified})
	}
	return listed, context.Cause(ctx) // The library ends a listing early without a word when ctx ends.
}

func (b *bucket) Clock() time.Time {
	date, _ := b.dated.last.Load().(time.Time)
	return date
}

func (*bucket) ListingLag() time.Duration { return listingLag }

func (b *bucket) Delete(ctx context.Context, name string) error {
	err := b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil
	}
	return err
}
