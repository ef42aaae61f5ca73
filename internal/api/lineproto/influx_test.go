package lineproto

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/influxdata/influxdb1-client/models"

	"github.com/shardline/shardline/internal/model/series"
)

// byInflux returns what parse should, according to InfluxDB's own parser, or false if that refuses the line.
func byInflux(line string) ([]string, bool) {
	points, err := models.ParsePointsWithPrecision([]byte(line), time.Unix(0, 0), "n")
	if err != nil || len(points) != 1 {
		return nil, false
	}
	labels := points[0].Tags().Map()
	labels[series.MeasurementLabel] = string(points[0].Name())
	var stored, names, refused []string
	floats := map[string]bool{}
	for field := points[0].FieldIterator(); field.Next(); {
		var v float64
		accuracy := big.Exact
		switch field.Type() {
		case models.Float:
			v, err = field.FloatValue()
		case models.Integer:
			n, _ := field.IntegerValue()
			v, accuracy = big.NewInt(n).Float64()
		case models.Unsigned:
			n, _ := field.UnsignedValue()
			v, accuracy = new(big.Int).SetUint64(n).Float64()
		case models.Boolean:
			if on, _ := field.BooleanValue(); on {
				v = 1
			}
		default:
			refused = append(refused, "1 string")
			continue
		}
		if err != nil {
			return nil, false
		}
		if accuracy != big.Exact {
			refused = append(refused, "1 inexact_integer")
			continue
		}
		s := series.Series{Name: string(field.FieldKey()), Device: series.NewDevice(labels)}
		stored = append(stored, fmt.Sprint("1 ", s, " ", points[0].UnixNano(), " ", v))
		names = append(names, s.Name)
		floats[s.Name] = floats[s.Name] || field.Type() != models.Integer && field.Type() != models.Unsigned
	}
	for i, name := range names {
		if !floats[name] {
			stored[i] += "i"
		}
	}
	return append(stored, refused...), true
}

func randomLine(rng *rand.Rand) string {
	pick := func(options ...string) string { return options[rng.IntN(len(options))] }
	word := func(extra string) (text string) {
		for range 1 + rng.IntN(3) {
			text += pick("a", "b", "Z", "7", "é", "_", "x", "yy", "q", "-", ".", `\ `, `\,`, `\d`, extra)
		}
		return text
	}
	line := word(pick("=", `\=`, `\"`, `"`))
	for range rng.IntN(4) {
		line += "," + word(`\=`) + "=" + word(pick(`\=`, `"`, "=", ","))
	}
	line += pick(" ", "  ")
	for i := range 1 + rng.IntN(4) {
		n := fmt.Sprint(rng.Uint64() >> rng.IntN(64))
		cut := rng.IntN(len(n) + 1)
		line += ","[:min(i, 1)] + word(pick(`\=`, `\"`)) + "=" + pick(
			n, "-"+n, n+"i", "-"+n+"i", n+"u", n[:cut]+"."+n[cut:], "-0."+n, n+pick("e", "E+", "e-")+fmt.Sprint(rng.IntN(330)),
			pick("t", "T", "True", "false", "F", "yes", "", "1..2", "+1", "1e", "0x10"), `"`+word(pick(`\"`, `\\`, " ", ",", "=", "\n"))+`"`)
	}
	return line + pick("", " ", fmt.Sprint(" ", rng.Int64()>>rng.IntN(64)), fmt.Sprint("  ", -rng.Int64(), " "), pick(" 1x", " +1", " 0"))
}

func TestAgreesWithInflux(t *testing.T) {
	models.EnableUintSupport()
	rng, accepted := rand.New(rand.NewPCG(1, 1)), 0
	for range 100_000 {
		line := randomLine(rng)
		got := parse(line, Options{}, len(line))
		if want, ok := byInflux(line); ok {
			accepted++
			if !slices.Equal(got, want) {
				t.Fatalf("%q\ngot  %q\nwant %q", line, got, want)
			}
		} else if last := got[len(got)-1]; strings.Contains(last, "{") {
			t.Fatalf("%q: Influx refuses it, and we store all of %q", line, got)
		}
	}
	if accepted < 40_000 {
		t.Fatalf("only %d lines were valid", accepted)
	}
}
