package warning

import (
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestAWarningIsLoggedWhenItBeginsAndEnds(t *testing.T) {
	var log strings.Builder
	board := NewBoard(slog.New(slog.NewTextHandler(&log, nil)))
	first := wire.Warning{Kind: wire.ClockWrong, Node: "store-2", Detail: "2h ahead"}
	later := wire.Warning{Kind: wire.ClockWrong, Node: "store-2", Detail: "3h ahead"}
	other := wire.Warning{Kind: wire.ClockWrong, Node: "store-1", Detail: "1h behind"}
	board.Set("a", first)
	board.Set("a", later)
	board.Set("b", other)
	if got := board.List(); !slices.Equal(got, []wire.Warning{other, later}) {
		t.Errorf("the board lists %v", got)
	}
	board.Set("a")
	if got := board.List(); !slices.Equal(got, []wire.Warning{other}) {
		t.Errorf("after one has ended, the board lists %v", got)
	}
	if raised, ended := strings.Count(log.String(), "WARN"), strings.Count(log.String(), "INFO"); raised != 2 || ended != 1 {
		t.Errorf("want two raised and one ended:\n%s", &log)
	}
}
