package client

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
)

const usualAggregates = `{"snapshot":"s","start":-1,"end":9,"series":[{"name":"p","labels":{"a":"x\"],\u00e9é","b":"2"},"t":[-5,1700000000000000001],` +
	`"count":[1,0],"sum":[null,-0.0],"max":[1.5e300,null],"max_t":[3,null]},{"name":"q","labels":{},"bin":[],"stddev":[0.1]}]}` + "\n"

func FuzzAggregatesAreDecodedAsByPackageJSON(f *testing.F) {
	f.Add(usualAggregates)
	f.Add(strings.Replace(usualAggregates, `"count"`, ` "newer":{"a":[1]}, "count"`, 1))
	f.Add(`{"snapshot":"s","series":[{"name":"m","labels":{},"type":"text","t":[1],"last":["RUN"]}]}`)
	f.Add(`{"snapshot":"s","series":[]}`)
	f.Fuzz(func(t *testing.T, body string) {
		var got, want Aggregates
		err := got.decode([]byte(body))
		if json.Unmarshal([]byte(body), &want) == nil && (err != nil || fmt.Sprintf("%#v", got) != fmt.Sprintf("%#v", want)) {
			t.Errorf("got %+v, %v, want %+v", got, err, want)
		}
	})
}

func TestAggregatesThatAreCutShortAreRefused(t *testing.T) {
	for n := range len(usualAggregates) - 1 {
		if a := new(Aggregates); a.decode([]byte(usualAggregates[:n])) == nil {
			t.Errorf("%s gave %+v", usualAggregates[:n], a)
		}
	}
	_, rest, _ := strings.Cut(usualAggregates, `"series":[`)
	r := windowsReader{rest: []byte(rest), names: map[string]string{}}
	if all := r.allSeries(); r.failed || len(all) != 2 {
		t.Errorf("a node's answer needs package json from %s", r.rest)
	}
}
