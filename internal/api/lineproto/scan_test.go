package lineproto

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
)

// checkScanner parses a body with the scanner and without.
func checkScanner(t *testing.T, body string, opts Options, chunkBytes int) {
	t.Helper()
	if !vectorized {
		t.Skip("this processor has no scanner")
	}
	got := parse(body, opts, chunkBytes)
	vectorized = false
	want := parse(body, opts, chunkBytes)
	vectorized = true
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			t.Fatalf("got %s, want %s, in\n%s", got[i], want[i], body)
		}
	}
	if len(got) != len(want) {
		t.Fatalf("got %d items, want %d, in\n%s", len(got), len(want), body)
	}
}

func TestTheScannerChangesNothing(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	pick := func(usual string, rare ...string) string {
		if rng.IntN(12) == 0 {
			return rare[rng.IntN(len(rare))]
		}
		return usual
	}
	digits := func(n int) string {
		text := make([]byte, n)
		for i, alphabet := 0, pick("0123456789", "0", "9", "05"); i < n; i++ {
			text[i] = alphabet[rng.IntN(len(alphabet))]
		}
		return string(text)
	}
	for range 1500 {
		var body strings.Builder
		device, keys := "m,k="+digits(1+rng.IntN(100)), 1+rng.IntN(1<<rng.IntN(11))
		for range rng.IntN(80) {
			body.WriteString(pick(device, device+"x", device[:len(device)-1]+"y", "n"+device[1:], "# ", " "+device) + pick(" ", "  ", ","))
			for field := range 1 + rng.IntN(1<<rng.IntN(4)) {
				key := rng.IntN(keys)
				fmt.Fprint(&body, ","[:min(field, 1)], strings.Repeat("k", key%40), key, pick("=", `\==`, "", "é="), pick("", "-", "-", "+"), digits(rng.IntN(1<<rng.IntN(6))))
				if rng.IntN(3) > 0 {
					body.WriteString("." + digits(rng.IntN(20)))
				}
				body.WriteString(pick("", "i", "i", "i", "u", "e3", ".", ":", "/"))
			}
			body.WriteString(pick(" ", "  ", " -", "") + digits(rng.IntN(21)) + pick("\n", "\r\n", " \n", "\r", "\n\n"))
		}
		precision := []time.Duration{0, time.Millisecond, time.Hour, AutoPrecision}[rng.IntN(4)]
		checkScanner(t, body.String(), Options{Precision: precision, Now: 99}, 200+rng.IntN(1<<rng.IntN(16)))
	}
}

func TestTheScannerReadsPlainLines(t *testing.T) {
	const line = "m,k=v a=1.5,b=-20i,c=0.10000000149011612 1700000000000000000\r\n"
	if !vectorized {
		t.Skip("this processor has no scanner")
	}
	p, s := new(Parser), new(scanner)
	p.Reset(new(batch.Builder), new(batch.Report), Options{})
	p.scanner, s.text = s, []byte(strings.Repeat(line, 300))
	_, _, _ = p.parseLine(s.text)
	if _, lines, _ := p.parseLine(s.text[len(line):]); lines != scanFields/3 || !slices.Equal(s.values[3:6], []float64{1.5, -20, 0.10000000149011612}) {
		t.Errorf("it read %d lines, with %v", lines, s.values[3:6])
	}
}

func FuzzScanner(f *testing.F) {
	f.Add("m a=1.5,b=-20i 5\nm b=0.10000000149011612 1700000000000000000\r\n", true)
	f.Fuzz(func(t *testing.T, lines string, auto bool) {
		opts := Options{}
		if auto {
			opts.Precision = AutoPrecision
		}
		checkScanner(t, strings.Repeat(lines+"\n", 2)+strings.Repeat("#", scanAfter), opts, 1<<20)
	})
}

// parseAfter parses a body with a scanner that has read only some others.
func parseAfter(earlier []string, body string) []string {
	own, usual := new(scanner), scanners.New
	scanners = sync.Pool{New: func() any { return own }}
	defer func() { scanners = sync.Pool{New: usual} }()
	for _, other := range earlier {
		parse(other, Options{}, 1<<20)
	}
	return parse(body, Options{}, 1<<20)
}

func FuzzALineMeansTheSameAfterAnyRequest(f *testing.F) {
	for c := range 128 {
		key := string(rune(c)) + "power"
		f.Add("m a=1,"+key+"=2 5", "scada,turbine=T1 "+key+"=1.5,wind=7.25 1700000000000000000")
	}
	f.Fuzz(func(t *testing.T, earlier, lines string) {
		body := strings.Repeat(lines+"\n", 3) + strings.Repeat("#", scanAfter)
		got, was := parseAfter([]string{body, earlier}, body), vectorized
		vectorized = false
		want := parseAfter(nil, body)
		if vectorized = was; !slices.Equal(got, want) {
			t.Errorf("after %q: got %q, want %q", earlier, got, want)
		}
	})
}
