package lineproto

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/format/batch"
)

// checkExpecting parses a body as it comes, and each of its fields by itself.
func checkExpecting(t *testing.T, body string, chunkBytes int) {
	t.Helper()
	got, want := parse(body, Options{}, chunkBytes), parseBy(&Parser{singly: true}, body, Options{}, chunkBytes)
	if !slices.Equal(got, want) {
		t.Fatalf("got %q, want %q, in\n%s", got, want, body)
	}
}

func TestExpectingKeysChangesNothing(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	odd := strings.Fields(`- . -. 5. .5 -0 -0i 0i -0.0 007 1.2.3 1i5 1.5i 7u -7u +1 1e3 t "a,b=1" " 1é 1/ 1: NaN 1234567 12345678 123456.7 1.234567`)
	for range 1000 {
		var (
			body strings.Builder
			keys []string
		)
		for i := range 1 + rng.IntN(30) {
			keys = append(keys, fmt.Sprint(strings.Repeat("k", rng.IntN(1<<rng.IntN(7))%40), i))
		}
		for line := range rng.IntN(20) {
			body.WriteString("m,k=v ")
			for _, key := range keys {
				value := fmt.Sprintf("%.*f", rng.IntN(5), rng.NormFloat64()*float64(rng.IntN(1<<rng.IntN(24))))
				switch rng.IntN(120) {
				case 0:
					continue
				case 1:
					key = keys[rng.IntN(len(keys))]
				case 2:
					at := rng.IntN(len(key))
					key = key[:at] + []string{"j", `\`, " ", ",", "=", "\n", "\xff"}[rng.IntN(7)] + key[at+1:]
				case 3, 4, 5, 6:
					value = odd[rng.IntN(len(odd))]
				case 7, 8, 9, 10:
					value = fmt.Sprint(rng.IntN(200)-100, "i")
				}
				fmt.Fprint(&body, key, "=", value, ",")
			}
			fmt.Fprint(&body, []string{"z=1 ", "z=1 ", "z=1 ", "z=1 ", " ", "z=1 x", "\r\n"}[rng.IntN(7)], line, "\n")
		}
		checkExpecting(t, body.String(), 100+rng.IntN(1<<rng.IntN(16)))
	}
}

func TestKnownKeysAreExpected(t *testing.T) {
	const fields = "power=1.5,wind_speed_of_the_last_minute=-20.25,status=3i,torque=9012.345703125,"
	line := slices.Grow([]byte("m "+fields+"last=1 5\n"), expectedRoom)
	p := &Parser{scanner: new(scanner)}
	p.Reset(new(batch.Builder), new(batch.Report), Options{})
	_, _, _ = p.parseLine(line)
	p.ids, p.values = nil, nil
	if at := p.readExpected(line, 2); at != 2+len(fields) || !slices.Equal(p.values, []float64{1.5, -20.25, 3, 9012.345703125}) {
		t.Errorf("it read %v, up to %q", p.values, line[at:])
	}
}

func FuzzExpectedKeys(f *testing.F) {
	f.Add("a=1.5,b=-20i,c=-0,a=0.10000000149011612", "a=1,c=2,b=3")
	f.Fuzz(func(t *testing.T, first, second string) {
		const rest = ",z=1,a_long_key_which_makes_the_line_worth_expecting_its_fields=1 5\n"
		checkExpecting(t, strings.Repeat("m "+first+rest+"m "+second+rest, 2), 1<<20)
	})
}
