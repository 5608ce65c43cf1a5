package history

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"

	"github.com/tinylib/msgp/msgp"
)

const blocksFile = "blocks.log"

// ReadBlocks visits every block in the order written, orphans too: each was the head in its turn, or part of a reorg's
// new branch. The block and everything in it are valid only during the visit.
func ReadBlocks(dir string, visit func(*Block) error) error {
	file, err := os.Open(filepath.Join(dir, blocksFile))
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()

	var block Block
	_, err = scan(file, func(_ int64, payload []byte) error {
		if _, err := block.UnmarshalMsg(payload); err != nil {
			return err
		}
		return visit(&block)
	})
	return err
}

// Entry locates a block in the log. Its header lacks the Ethereum field.
type Entry struct {
	Header
	Offset int64
}

// Index lists the blocks of a log. The last block written is the head, so a block orphans all at or above its number.
type Index struct {
	Canonical []Entry // by number
	Orphans   []Entry
}

func (x *Index) add(offset int64, payload []byte) error {
	entry := Entry{Offset: offset}
	_, payload, err := msgp.ReadArrayHeaderBytes(payload)
	if err != nil {
		return err
	}
	if _, err := entry.UnmarshalMsg(payload); err != nil {
		return err
	}
	entry.Ethereum = nil
	n := entry.Number
	if n > uint64(len(x.Canonical)) || n > 0 && x.Canonical[n-1].Hash != entry.Parent {
		return fmt.Errorf("block %d does not follow from the blocks before it", n)
	}
	x.Orphans = append(x.Orphans, x.Canonical[n:]...)
	x.Canonical = append(x.Canonical[:n], entry)
	return nil
}

// BlockLog is the log of blocks. One goroutine may append while any number read.
type BlockLog struct{ out *appender }

// OpenBlockLog opens or creates the block log in dir, and lists what it holds.
func OpenBlockLog(dir string) (*BlockLog, Index, error) {
	var index Index
	out, err := openAppender(filepath.Join(dir, blocksFile), index.add)
	if err != nil {
		return nil, Index{}, err
	}
	return &BlockLog{out: out}, index, nil
}

// Append writes consecutive blocks, the last of which becomes the head, and returns their offsets.
func (l *BlockLog) Append(blocks ...*Block) ([]int64, error) {
	records := make([]func([]byte) ([]byte, error), len(blocks))
	for i, block := range blocks {
		records[i] = block.MarshalMsg
	}
	return l.out.append(records...)
}

// Read returns the block at an offset. The caller owns it.
func (l *BlockLog) Read(offset int64) (*Block, error) {
	payload, err := readFrame(io.NewSectionReader(l.out.file, offset, math.MaxInt64-offset), nil)
	if err != nil {
		return nil, fmt.Errorf("%s at byte %d: %w", l.out.file.Name(), offset, err)
	}
	block := new(Block)
	_, err = block.UnmarshalMsg(payload)
	return block, err
}

// Sync makes the log survive a loss of power.
func (l *BlockLog) Sync() error { return l.out.file.Sync() }

// Close syncs and closes the file.
func (l *BlockLog) Close() error { return errors.Join(l.Sync(), l.out.close()) }
