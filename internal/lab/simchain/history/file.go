package history

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"syscall"
)

// A file is a run of frames, each a length, a checksum of the length, a checksum of the payload, and the payload.
// Checking the length apart tells a frame cut short by a kill, which is dropped, from damage, which is an error.
const (
	frameHeaderSize = 12
	readBufferSize  = 1 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// appender adds frames to a file. It is not safe for concurrent use.
type appender struct {
	file *os.File
	size int64
	buf  []byte
	err  error // a failed write may have left half a frame, which nothing may follow
}

// openAppender visits the frames of the file at path, which it creates if need be, and cuts off an unfinished one.
func openAppender(path string, visit func(offset int64, payload []byte) error) (*appender, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("%s is in use by another chain: %w", path, err), file.Close())
	}
	size, err := scan(file, visit)
	if err == nil {
		err = file.Truncate(size)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &appender{file: file, size: size}, nil
}

// close unlocks the file first, since a child process that is being started shares it for a moment.
func (a *appender) close() error {
	return errors.Join(syscall.Flock(int(a.file.Fd()), syscall.LOCK_UN), a.file.Close())
}

// append writes the records, each as a frame, in one system call, and returns their offsets.
func (a *appender) append(records ...func([]byte) ([]byte, error)) (offsets []int64, err error) {
	if a.err != nil {
		return nil, a.err
	}
	a.buf = a.buf[:0]
	for _, marshal := range records {
		start := len(a.buf)
		if a.buf, err = marshal(append(a.buf, make([]byte, frameHeaderSize)...)); err != nil {
			return nil, err
		}
		header, payload := a.buf[start:], a.buf[start+frameHeaderSize:]
		binary.LittleEndian.PutUint32(header, uint32(len(payload)))
		binary.LittleEndian.PutUint32(header[4:], crc32.Checksum(header[:4], castagnoli))
		binary.LittleEndian.PutUint32(header[8:], crc32.Checksum(payload, castagnoli))
		offsets = append(offsets, a.size+int64(start))
	}
	n, err := a.file.Write(a.buf)
	a.size, a.err = a.size+int64(n), err
	return offsets, err
}

// scan visits each whole frame, reusing the payload's memory, and returns where the last one ends.
func scan(file *os.File, visit func(offset int64, payload []byte) error) (end int64, err error) {
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	reader := bufio.NewReaderSize(io.NewSectionReader(file, 0, info.Size()), readBufferSize)
	var payload []byte
	for {
		payload, err = readFrame(reader, payload)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return end, nil
		}
		if err != nil {
			return end, fmt.Errorf("%s at byte %d: %w", file.Name(), end, err)
		}
		if err := visit(end, payload); err != nil {
			return end, err
		}
		end += int64(frameHeaderSize + len(payload))
	}
}

var errDamaged = errors.New("the record is damaged")

func readFrame(r io.Reader, buf []byte) ([]byte, error) {
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, err
	}
	if crc32.Checksum(header[:4], castagnoli) != binary.LittleEndian.Uint32(header[4:]) {
		return nil, errDamaged
	}
	size := int(binary.LittleEndian.Uint32(header[:]))
	buf = slices.Grow(buf[:0], size)[:size]
	if _, err := io.ReadFull(r, buf); err != nil {
		return nil, err
	}
	if crc32.Checksum(buf, castagnoli) != binary.LittleEndian.Uint32(header[8:]) {
		return nil, errDamaged
	}
	return buf, nil
}
