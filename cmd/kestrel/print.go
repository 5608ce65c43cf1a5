package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/go-json-experiment/json"

	"github.com/kestrel-perps/kestrel/client"
)

// printAnswer prints a table, or a line of JSON.
func printAnswer[T any](f *apiFlags, table func(io.Writer, T) error, answer T) error {
	return printAnswers(f, func(w io.Writer, one []T) error { return table(w, one[0]) }, []T{answer})
}

// printAnswers prints one table, or a line of JSON for each answer.
func printAnswers[T any](f *apiFlags, table func(io.Writer, []T) error, answers []T) error {
	out := bufio.NewWriter(os.Stdout)
	if !f.JSON {
		return cmp.Or(table(out, answers), out.Flush())
	}
	for _, answer := range answers {
		if err := cmp.Or(json.MarshalWrite(out, answer), out.WriteByte('\n')); err != nil {
			return err
		}
	}
	return out.Flush()
}

// printResults returns an error if any result has one.
func printResults(f *apiFlags, table func(io.Writer, []client.Result) error, results []client.Result) error {
	var refused, unknown int
	var mend string
	var first error
	for i := range results {
		switch result := &results[i]; {
		case errors.Is(result.Err, client.ErrUnknown):
			if errors.Is(result.Err, client.ErrRefused) {
				mend = "the last try was refused, but an earlier one may have been saved, so mend the cause and "
			}
			// A program that reads only the status must not take the last try's refusal for the truth.
			result.Problem = client.NewProblem(client.CodeOutcomeUnknown, result.Err.Error())
			result.Status, unknown = result.Problem.Status, unknown+1
		case result.Err != nil && result.Problem == nil:
			result.Problem = client.NewProblem(client.CodeUnavailable, result.Err.Error())
			result.Status, refused = result.Problem.Status, refused+1
		case result.Err != nil:
			refused++
		}
		if first == nil && results[i].Err != nil {
			first = fmt.Errorf("number %d: %w", i+1, results[i].Problem)
		}
	}
	switch err := printAnswers(f, table, results); {
	case err != nil:
		return err
	case unknown > 0:
		return undecided("%d of %d unknown, %d refused; %srun the same command again, with the same keys", unknown, len(results), refused, mend)
	case refused > 0:
		return fmt.Errorf("%d of %d refused; %w", refused, len(results), first)
	}
	return nil
}
