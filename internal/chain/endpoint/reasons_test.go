package endpoint

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

func TestARevertsReasonNeedsTwoEndpoints(t *testing.T) {
	revert := func(detail, data string) *chain.Answer {
		return &chain.Answer{Status: chain.Reverted, Detail: detail, RevertData: data}
	}
	closed, invented := revert("closed", "\x01"), revert("no margin", "\x02")
	for name, c := range map[string]struct {
		answers []*chain.Answer
		want    *chain.Answer
	}{
		"the first of three is wrong": {[]*chain.Answer{invented, closed, closed}, closed},
		"one of two is wrong":         {[]*chain.Answer{invented, closed}, revert(reasonsDiffer, "")},
		"one gives only words":        {[]*chain.Answer{revert("execution reverted: closed", ""), closed}, closed},
		"one adds words":              {[]*chain.Answer{revert("execution reverted: no margin", ""), revert("revert", "")}, revert("revert", "")},
	} {
		var all panel
		var votes []vote[*chain.Answer]
		for i, a := range c.answers {
			all = append(all, &Endpoint{Place: i})
			votes = append(votes, vote[*chain.Answer]{by: all[i], value: a})
		}
		got, _ := countAnswers(all, 2, &chain.Query{Kind: chain.Call}, votes, time.Time{})
		if got.Status != chain.Reverted || got.Detail != c.want.Detail || got.RevertData != c.want.RevertData {
			t.Errorf("%s: the reason is %q, with %q", name, got.Detail, got.RevertData)
		}
	}
}
