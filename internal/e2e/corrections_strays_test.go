package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shardline/shardline/client"
)

func TestAStrayTimeWidensNoReplacementUnasked(t *testing.T) {
	t.Parallel()
	const numbers, text, longAgo = "m,site=north,turbine=T1 power", "m,site=north,turbine=T1 power#text", -1_600_000
	s, stored := newSite(t, 1), plainStore{}
	var history strings.Builder
	for i := range int64(200) {
		history.WriteString(stored.put(numbers, correctedFrom+i*correctedStep, "1.5") + stored.put(text, correctedFrom+i*correctedStep, `"on"`))
	}
	must(s.client.Write(t.Context(), []byte(history.String()), client.WriteOptions{}))
	replace := func(key string, steps []int64, flags ...string) error {
		file, lines := plainStore{}, ""
		for _, i := range steps {
			lines += file.put(key, correctedFrom+i*correctedStep, map[string]string{numbers: "2.5", text: `"off"`}[key])
			lines += file.put("m,site=north,turbine=T0 power", correctedFrom+i*correctedStep+1e18, "2.5") // its gaps are empty
		}
		_, err := s.run(binary, append([]string{"import", s.save("fix.lp", lines), "--epoch", "ns", "--replace", "--yes"}, flags...)...)
		if err == nil {
			stored.replace(file)
		}
		s.wantStored("", stored)
		return err
	}
	twentyAnd := func(steps ...int64) []int64 {
		for i := range int64(20) {
			steps = append(steps, 100+i)
		}
		return steps
	}
	for _, steps := range [][]int64{
		twentyAnd(80), twentyAnd(135), twentyAnd(80, 900), twentyAnd(50, 51), {3, longAgo}, {100, 101, longAgo}, {100, 101, longAgo, longAgo + 1},
	} {
		for _, key := range []string{numbers, text} {
			s.wantText(fmt.Sprint(replace(key, steps)), `turbine="T1"`, "--across-gaps", "nothing was stored")
		}
	}
	s.check(replace(numbers, []int64{10, 13}))
	s.check(replace(text, []int64{10, 190}))
	s.check(replace(numbers, []int64{20, 21, 60, 61}))
	s.check(replace(numbers, []int64{197, 198, 199, 900}))
	s.check(replace(numbers, []int64{100, 101, longAgo}, "--across-gaps"))
}
