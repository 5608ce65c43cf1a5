package bench

import (
	"fmt"
	"html"
	"math"
	"strings"
)

// The plot's geometry in pixels, and its scale: five decades from 1 ms.
const (
	plotWidth, panelHeight = 1100, 400
	plotLeft, plotRight    = 70, plotWidth - 20
	plotTop, plotBottom    = 50, panelHeight - 45
	decades                = 5
)

var series = []struct {
	name, color string
	of          func(Waits) float64
}{
	{"max", "#c9a227", func(w Waits) float64 { return w.ReadyMax }},
	{"p99", "#b3261e", func(w Waits) float64 { return w.ReadyP99 }},
	{"p50", "#1b5e9e", func(w Waits) float64 { return w.ReadyP50 }},
}

// SVG draws the ready wait against the time at which orders were meant, with the faults marked, one panel to a run.
func (r *Result) SVG() []byte {
	runs := r.Runs
	if len(runs) == 0 {
		runs = []*Result{r}
	}
	var b canvas
	b.add(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`, plotWidth, panelHeight*len(runs))
	b.add(`<rect width="100%%" height="100%%" fill="white"/>`)
	for i, run := range runs {
		b.add(`<g transform="translate(0 %d)">`, i*panelHeight)
		b.panel(run)
		b.add(`</g>`)
	}
	b.add(`</svg>`)
	return []byte(b.String())
}

type canvas struct{ strings.Builder }

func (b *canvas) add(format string, args ...any) { fmt.Fprintf(&b.Builder, format+"\n", args...) }

func (b *canvas) text(x, y float64, attributes, text string) {
	b.add(`<text transform="translate(%.1f %.1f)%s>%s</text>`, x, y, attributes, html.EscapeString(text))
}

func height(wait float64) float64 {
	return plotBottom - (plotBottom-plotTop)*min(max(math.Log10(wait), 0), decades)/decades
}

func (b *canvas) panel(r *Result) {
	x := func(seconds float64) float64 { return plotLeft + (plotRight-plotLeft)*min(seconds/r.Seconds, 1) }
	b.text(plotLeft, plotTop-24, `" font-size="15"`, fmt.Sprintf("%s %s: ready wait at %.0f orders/s", r.Case, r.Run, r.OfferedPerS))
	for _, part := range r.Parts {
		b.add(`<rect x="%.1f" y="%d" width="%.1f" height="%d" fill="#777" opacity="0.18"/>`, x(part.At), plotTop, max(2, x(part.Undone)-x(part.At)), plotBottom-plotTop)
		b.text(x(part.At)-4, plotTop+4, ` rotate(-90)" text-anchor="end" fill="#444"`, part.Name)
	}
	for decade, label := range [decades + 1]string{"1 ms", "10 ms", "100 ms", "1 s", "10 s", "never"} {
		y := height(math.Pow10(decade))
		b.add(`<path d="M%d %.1fH%d" stroke="#ddd"/>`, plotLeft, y, plotRight)
		b.text(plotLeft-8, y+4, `" text-anchor="end"`, label)
	}
	const ticks = 10
	for seconds, step := 0.0, math.Ceil(r.Seconds/ticks-0.05); step > 0 && seconds <= r.Seconds; seconds += step {
		b.text(x(seconds), plotBottom+18, `" text-anchor="middle"`, fmt.Sprintf("%.0f s", seconds))
	}
	for i, line := range series {
		var points strings.Builder
		for step, waits := range r.timeline {
			if waits.Orders > 0 {
				fmt.Fprintf(&points, "%.1f,%.1f ", x((float64(step)+0.5)*timelineStep.Seconds()), height(line.of(waits)))
			}
		}
		b.add(`<polyline points="%s" fill="none" stroke="%s" stroke-width="1.3"/>`, points.String(), line.color)
		b.text(float64(plotRight-45*i), plotTop-24, fmt.Sprintf(`" text-anchor="end" font-weight="bold" fill="%s"`, line.color), line.name)
	}
}
