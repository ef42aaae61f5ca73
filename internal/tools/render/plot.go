package render

import (
	"bufio"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardline/shardline/client"
)

// A plot is drawn in Braille characters, each a grid of dots.
const (
	dotsAcross, dotsDown = 2, 4
	plotRows             = 12
	axisWidth            = 13 // a value and the axis beside it
	minColumns           = 20
)

// brailleBits holds each dot's bit in a character from U+2800 on.
var brailleBits = [dotsDown][dotsAcross]rune{{0x01, 0x08}, {0x02, 0x10}, {0x04, 0x20}, {0x40, 0x80}}

// PlotDots returns how many dots wide a plot is in a terminal of the given width.
func PlotDots(width int) int { return dotsAcross * max(width-axisWidth, minColumns) }

type dot struct{ x, y int }

type canvas [plotRows][]rune

func (c *canvas) set(d dot) {
	c[d.y/dotsDown][d.x/dotsAcross] |= brailleBits[d.y%dotsDown][d.x%dotsAcross]
}

func (c *canvas) join(a, b dot) {
	steps := max(b.x-a.x, a.y-b.y, b.y-a.y)
	between := func(from, to, step int) int { return (2*(from*(steps-step)+to*step) + steps) / (2 * steps) }
	for step := 1; step < steps; step++ {
		c.set(dot{between(a.x, b.x, step), between(a.y, b.y, step)})
	}
}

// Plot draws each line over [start, end), on a scale of its own. It does not join points across a gap.
func Plot(w io.Writer, lines []client.Line, start, end int64, width int, zone *time.Location) error {
	out := bufio.NewWriter(w)
	columns := PlotDots(width) / dotsAcross
	from, to := string(appendTime(nil, start, zone)), string(appendTime(nil, end-1, zone))
	for i := range lines {
		line := &lines[i]
		fmt.Fprintln(out, caption(line))
		if len(line.T) == 0 {
			continue
		}
		low, high := slices.Min(line.V), slices.Max(line.V)
		labels := map[int]string{0: axisLabel(high), plotRows - 1: axisLabel(low)}
		for y, cells := range draw(line, start, end, low, high, columns) {
			fmt.Fprintf(out, "%*s │%s\n", axisWidth-2, labels[y], strings.TrimRight(string(cells), "\u2800"))
		}
		fmt.Fprintf(out, "%*s └%s\n", axisWidth-2, "", strings.Repeat("─", columns))
		fmt.Fprintf(out, "%*s%s %*s\n\n", axisWidth, "", from, max(columns-len(from)-1, 0), to)
	}
	return out.Flush()
}

func axisLabel(v float64) string { return strconv.FormatFloat(v, 'g', 5, 64) }

func draw(line *client.Line, start, end int64, low, high float64, columns int) *canvas {
	var c canvas
	for y := range c {
		c[y] = slices.Repeat([]rune{'\u2800'}, columns)
	}
	var previous dot
	gaps := line.Gaps
	for i, t := range line.T {
		across, down := float64(uint64(t-start))/float64(uint64(end-start)), 0.5
		if span := high/2 - low/2; span > 0 { // halves, since the whole may overflow
			down = (high/2 - line.V[i]/2) / span
		}
		d := dot{min(int(across*float64(columns*dotsAcross)), columns*dotsAcross-1), int(math.Round(down * (plotRows*dotsDown - 1)))}
		c.set(d)
		joined := i > 0
		for ; len(gaps) > 0 && gaps[0].T[1] <= t; gaps = gaps[1:] {
			joined = false
		}
		if joined {
			c.join(previous, d)
		}
		previous = d
	}
	return &c
}
