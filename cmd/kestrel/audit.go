package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"

	"github.com/kestrel-perps/kestrel/internal/lab/audit"
)

type auditCommand struct {
	Record   string            `arg:"" type:"existingdir" help:"The directory in which the run's record was saved."`
	ChainDir map[uint64]string `placeholder:"ID=DIR" help:"Where a chain's data directory is now, if it has moved. Repeatable."`
	Key      string            `help:"Instead, print all that clients, the journal and the chain saw of this key."`
	JSON     bool              `help:"Print one JSON object."`
}

func (c *auditCommand) Run(context.Context) error {
	record, err := audit.Load(c.Record)
	if err != nil {
		return err
	}
	for chainID, dir := range c.ChainDir {
		if err := record.MoveChain(chainID, dir); err != nil {
			return err
		}
	}
	if c.Key != "" {
		timeline, err := audit.Explain(record, c.Key)
		fmt.Print(timeline)
		return err
	}
	report, err := audit.Check(record)
	if err != nil {
		return err
	}
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(report)
	} else {
		_, err = fmt.Print(report)
	}
	if err == nil && !report.OK() {
		return fmt.Errorf("the audit found %d violations", report.Violations)
	}
	return err
}
