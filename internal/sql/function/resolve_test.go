package function_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/sql/function"
	"github.com/shardline/shardline/internal/sql/sqltest"
	"github.com/shardline/shardline/internal/sql/tree"
)

var callsOfEach = flag.Int("calls", 60, "how many random calls to make of each function")

// operands has one of each type, on the columns of sqltest.Edges.
var operands = strings.Fields(`NULL '1' '{1}' 'day' h i l n r f t b z s d v 2 t::varchar t::name 'c'::"char" 16::oid 'int4'::regtype z::time
	ARRAY[i,2] ARRAY[l] ARRAY[t,'a'] ARRAY[t::varchar] ARRAY[t::name] ARRAY[f] '{"a":"b"}'::jsonb '["a",1]'::jsonb`)

// Every name is called with operands of any types. Which signature is chosen shows in the result's type and value.
func TestEveryFunctionIsChosenAndComputedAsInPostgreSQL(t *testing.T) {
	postgres, table := sqltest.StartPostgres(t), sqltest.Edges("edges", 1, 200)
	r, answered, wrong := rand.New(rand.NewPCG(1, 1)), 0, 0
	signatures := function.Signatures()
	for _, name := range slices.Sorted(maps.Keys(signatures)) {
		if slices.Contains([]string{function.InRange, "energy", "time_weighted_mean", "first", "last", "now", "transaction_timestamp", "statement_timestamp"}, name) {
			continue
		}
		var few sqltest.Table
		for i := range *callsOfEach * min(len(signatures[name]), 4) {
			if i%100 == 0 {
				at := r.IntN(len(table.Rows) - 2)
				few = sqltest.Table{Name: table.Name, Of: table.Of, Rows: table.Rows[at : at+2]}
				postgres.Load(t, &few)
			}
			f := signatures[name][r.IntN(len(signatures[name]))]
			s := sqltest.Statement{Text: "SELECT " + callOf(r, f) + " FROM edges", Zone: "Europe/Oslo", Rounded: strings.HasPrefix(name, "log")}
			if strings.Contains(s.Text, `"sum"(f)`) || strings.Contains(s.Text, `"avg"(f)`) || strings.Contains(s.Text, "'::regproc") {
				continue // sums are exact here, and there is no catalogue of functions
			}
			got := sqltest.Run(t.Context(), sqltest.Catalog{&few}, s)
			if got.Refused() {
				continue
			}
			want := sqltest.Ask(t.Context(), postgres.Conn, s)
			if got.Err == nil {
				answered++
			} else if want.Err != nil {
				continue
			}
			if err := sqltest.Differ(s, want, got); err != nil {
				if t.Error(err); wrong == 60 {
					return
				}
				wrong++
				break
			}
		}
	}
	if t.Logf("%d calls were answered", answered); answered < 1000 {
		t.Fail()
	}
}

func callOf(r *rand.Rand, f *tree.Function) string {
	args := make([]string, len(f.Params))
	for i := range args {
		args[i] = operands[r.IntN(len(operands))]
		if len(args) > 2 && r.IntN(4) > 0 || f.Name == "generate_series" { // or hardly any call would fit; and a series must be short
			args[i] = fmt.Sprintf("%s::%s", []string{"'1'", "'3'", "NULL"}[r.IntN(3)], f.Params[i])
		}
	}
	switch {
	case function.IsOperator(f.Name):
		return strings.Join(slices.Insert(args, len(args)-1, f.Name), " ")
	case function.IsOrderedSet(f.Name):
		return fmt.Sprintf("%s(%s) WITHIN GROUP (ORDER BY %s)", f.Name, strings.Join(args[1:], ""), args[0])
	case f.Kind == tree.Windowing:
		return fmt.Sprintf("%s(%s) OVER ()", f.Name, strings.Join(args, ", "))
	}
	return fmt.Sprintf("%q(%s)", f.Name, strings.Join(args, ", "))
}
