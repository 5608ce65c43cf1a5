package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// downloadSilence is how long a download may stand still, and downloadTries how often in a row it may get no further.
	downloadSilence = 30 * time.Second
	downloadTries   = 5
)

// download reads an object, and goes on from where it was if the connection stalls or is cut.
type download struct {
	ctx    context.Context
	bucket *bucket
	name   string

	body   io.ReadCloser
	cancel context.CancelFunc
	// etag keeps a later part from being of another object.
	etag         string
	offset, size int64
}

func (d *download) open() error { return d.bucket.patiently(d.ctx, d.request) }

func (d *download) request() error {
	var options minio.GetObjectOptions
	if d.offset > 0 {
		if err := errors.Join(options.SetRange(d.offset, 0), options.SetMatchETag(d.etag)); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithCancel(d.ctx)
	body, info, _, err := minio.Core{Client: d.bucket.client}.GetObject(ctx, d.bucket.name, d.bucket.prefix+d.name, options)
	if err != nil {
		cancel()
		if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
			return fs.ErrNotExist
		}
		return err
	}
	if d.body, d.cancel = body, cancel; d.offset > 0 {
		return nil
	}
	if d.etag, d.size = info.ETag, info.Size; d.size < 0 { // Such a reply ends as its connection does, so a cut would pass for its end.
		if err := d.askSize(); err != nil {
			return errors.Join(err, d.Close())
		}
	}
	return nil
}

func (d *download) askSize() error {
	info, err := d.bucket.client.StatObject(d.ctx, d.bucket.name, d.bucket.prefix+d.name, minio.StatObjectOptions{})
	if d.size = info.Size; err == nil && info.Size < 0 {
		return errors.New("the bucket does not give the size of what it sends")
	}
	return err
}

func (d *download) Read(into []byte) (int, error) {
	for try := 1; ; try++ {
		stalled := time.AfterFunc(cmp.Or(d.bucket.silence, downloadSilence), d.cancel)
		n, err := d.body.Read(into)
		stalled.Stop()
		switch d.offset += int64(n); {
		case d.offset == d.size:
			return n, io.EOF
		case err == nil || n > 0: // The next read meets the error again.
			return n, nil
		case try == downloadTries || d.ctx.Err() != nil:
			return 0, d.brokenOff(err)
		}
		_ = d.Close() // It has failed already.
		if err := d.open(); err != nil {
			return 0, d.brokenOff(err)
		}
	}
}

// brokenOff does not wrap its cause, whose io.EOF is no end.
func (d *download) brokenOff(cause error) error {
	return fmt.Errorf("the download keeps breaking off at byte %d: %s", d.offset, cause.Error())
}

func (d *download) Close() error {
	defer d.cancel()
	return d.body.Close()
}
