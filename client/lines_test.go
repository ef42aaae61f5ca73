package client

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/lineproto"
	"github.com/shardline/shardline/internal/format/batch"
)

// storedFrom returns the points that a node would store.
func storedFrom(body []byte, precision time.Duration, now time.Time) (points []string) {
	var (
		b batch.Builder
		p lineproto.Parser
		r batch.Reader
	)
	p.Reset(&b, new(batch.Report), lineproto.Options{Precision: precision, Now: now.UnixNano()})
	p.Parse(body, true)
	for _, part := range b.Split(1) {
		indexes := b.Indexes(part)
		for r.Reset(part.Data); r.Next(); {
			for i, v := range r.V {
				o := b.Origin(indexes[int(r.Ordinal)+i])
				points = append(points, fmt.Sprint(o.Series, " ", o.T, " ", v))
			}
		}
	}
	slices.Sort(points)
	return points
}

func TestStampsChangeNoPointOfABodyWithMistakes(t *testing.T) {
	random, now := rand.New(rand.NewPCG(1, 1)), time.Unix(1_800_000_000, 7)
	pick := func(texts ...string) string { return texts[random.IntN(len(texts))] }
	for range 20_000 {
		var body strings.Builder
		for i := range 2 + random.IntN(3) {
			text := pick("", "", "", `"a"`, "\"a\nb\"", `""`, `" x"`, `"k="`, `",x"`, `"q\"r"`, `"C:\\"`, "\"a\nm v=5 9\nb\"", "\"\n\"")
			fields := fmt.Sprint("v=", i)
			if text != "" {
				fields = pick(fields+",s="+text, "s="+text+","+fields)
			}
			line := fmt.Sprint("m,d=", i, pick("", "", "", `,t=a\ b`, ",t=a\\\nb", `,t="q"`), " ", fields, pick("", " 17", " 18"))
			if at := random.IntN(4 * len(line)); at < len(line) {
				line = line[:at] + pick("", line[at+1:], pick(`"`, `\`, " ", "\n", "#", "\t", `="`)+line[at:])
			}
			body.WriteString(line + pick("\n", "\n", "\r\n", " \n", "\n\n"))
		}
		raw := []byte(body.String())
		sent, inNanos := stamped(raw, time.Second, now)
		if want := storedFrom(raw, time.Second, now); inNanos && !slices.Equal(storedFrom(sent, time.Nanosecond, now), want) {
			t.Fatalf("%q is sent as %q, which stores %q and not %q", raw, sent, storedFrom(sent, time.Nanosecond, now), want)
		}
	}
}

func TestALineEndsWhereANodeEndsIt(t *testing.T) {
	for _, line := range []string{
		"m,note=a\\\nm,site=b v=1 1\n",
		"m,note=a\\ b\\\r\nc\\\r\nm v=1 1\r\n",
		"m,note=a\\\\ b,c=\" v=1 1\n",
		"m v=1 \\\n",
		"# note\\\n",
	} {
		if n, whole := LineLength([]byte(line + "m v=2\" 2\n")); n != len(line) || !whole {
			t.Errorf("%q: got %d and %t, want %d", line, n, whole, len(line))
		}
	}
	if _, whole := LineLength([]byte("m,note=a\\\n")); whole {
		t.Error("a line that goes on counts as whole")
	}
}

func TestAStampDoesNotPartTheHalvesOfALine(t *testing.T) {
	got, _ := stamped([]byte("m,note=a\\\nm v=1 1\nm v=2\n"), time.Nanosecond, time.Unix(0, 7))
	if want := "m,note=a\\\nm v=1 1\nm v=2 7\n"; string(got) != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
