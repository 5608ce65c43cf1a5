package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// bucketTries is low, because the writer tries again itself, and says why meanwhile. readTries last about half a
	// minute, because one read that fails ends a restore.
	bucketTries, readTries = 3, 60
	// pageTimeout bounds each page of a listing. The whole of days of log may take any time.
	pageTimeout = time.Minute
)

// bucket is a Target in a store that speaks S3.
type bucket struct {
	client, reader *minio.Client
	name, prefix   string
	// silence, unless zero, replaces downloadSilence.
	silence time.Duration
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

// openBucket repeats none of text in an error, in case it holds a secret.
func openBucket(text string) (*bucket, error) {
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
	sources := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}
	if query.Get("endpoint") == "" {
		sources = append(sources, &credentials.IAM{})
	}
	b := &bucket{name: address.Host, prefix: strings.TrimPrefix(strings.Trim(address.Path, "/")+"/", "/")}
	options := minio.Options{
		Creds: credentials.New(&signed{credentials.Chain{Providers: sources}}), Secure: endpoint.Scheme == "https",
		Region: cmp.Or(query.Get("region"), os.Getenv("AWS_REGION")), MaxRetries: bucketTries,
	}
	if b.client, err = minio.New(endpoint.Host, &options); err != nil {
		return nil, err
	}
	options.MaxRetries = readTries
	b.reader, err = minio.New(endpoint.Host, &options)
	return b, err
}

var errRefused = errors.New("the bucket refuses it")

func (b *bucket) Put(ctx context.Context, name string, content *io.SectionReader) error {
	_, err := b.client.PutObject(ctx, b.name, b.prefix+name, content, content.Size(), minio.PutObjectOptions{SendContentMd5: true})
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

func (b *bucket) Delete(ctx context.Context, name string) error {
	return b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{})
}
