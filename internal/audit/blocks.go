package audit

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/simchain/history"
)

// readBlocks visits every block in the order made, orphans included. It works on a copy, because
// opening a block log would cut off a block that a running chain is writing.
func readBlocks(dir string, visit func(*history.Block) error) (err error) {
	const name = "blocks.log"
	scratch, err := os.MkdirTemp("", "kestrel-audit-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratch)) }()
	if err := copyFile(filepath.Join(scratch, name), filepath.Join(dir, name)); err != nil {
		return err
	}
	log, index, err := history.OpenBlockLog(scratch)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	entries := slices.Concat(index.Canonical, index.Orphans)
	slices.SortFunc(entries, func(a, b history.Entry) int { return int(a.Offset - b.Offset) })
	for _, entry := range entries {
		block, err := log.Read(entry.Offset)
		if err != nil {
			return err
		}
		if err := visit(block); err != nil {
			return err
		}
	}
	return nil
}

func copyFile(to, from string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	target, err := os.Create(to)
	if err != nil {
		return errors.Join(err, source.Close())
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, source.Close(), target.Close())
}
