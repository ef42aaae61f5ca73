package value_test

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/shardline/shardline/internal/sql/sqltest"
	"github.com/shardline/shardline/internal/sql/value"
)

// pieces are joined at random into inputs, most of which are valid or nearly so.
var pieces = map[value.Type][]string{
	value.Bool:        {"| ", "t|TRUE|yes|o|on|of|off|n|0|1|2|truer|"},
	value.Int2:        {"| |-|+", "0|007|32767|32768|32769|1.0|1e1|0x1|1_0|", "| "},
	value.Int8:        {"|-", "9223372036854775807|9223372036854775808|9223372036854775809"},
	value.OID:         {"|-", "0|1|2147483648|4294967295|4294967296|x"},
	value.Float4:      {"|-", "0|.1|16777217|1.|123456|1234567|3.4028235|inf|nan", "||e-4|e-5|e7|e38|e39|e-45|e-46"},
	value.Float8:      {"|-|+| ", "0|1|.5|5.|2.47|9.5|8.41|123456789012345|Infinity|NaN|1_0|", "||e-4|e-5|E14|e15|e21|e22|e23|e308|e309|e-324|e-400|e"},
	value.Numeric:     {"|-|+", "0|0.000|1|.50|12.|9999.99995|100000000|123456789012345678901234567890.1|x|", "||e0|e3|e-3|E+40|e-40"},
	value.Name:        {"|é|" + strings.Repeat("x", 62), "|é|ab"},
	value.Char:        {"|a|ab"},
	value.Time:        {"0|7|23|24|25", ":00|:59|:60", "|:00|:59.9999995|:60|:60.5|:01.0000005|:01.25"},
	value.Date:        dates,
	value.Timestamp:   dates,
	value.Timestamptz: dates,
	value.Interval: {
		"||@ |1 year |-2 mons |1.5 years |1.1 mon |+3 decades ", "||1 day |-1.5d |1.3 weeks |2 w |400 days |3000000000 days ",
		"|1h|-90 minutes|1h30m|0.0000015 s|1.5 ms|2.5 us|2 s 3 ms|2.5 s 3 ms|1 m 1 min|01:02|-1:2:3.45|100:00:00|7|-1.5|P1Y2M3W4DT5H6M7.5S|PT1M|P-1D", "||| ago",
	},
	value.JSONB:        {`|[|[1, |{"b": 1, "aa": 2, "a": 0, "a":`, `1.50|-0|1e2|null|true|"\u00e9\n\u0001\/"|{}|[]|x`, "|]|}"},
	value.TextArray:    {"{|{ |", `|a| a b |""|"a,\"b"|NULL|"null"|\NULL|a\ |a"b`, "||,|,x|, {", "}|} |}x|"},
	value.Int4.Array(): {"{", "|1|-1, NULL|x|\"2\"", "}"},
	value.Int2Vector:   {"|1|1 2"},
}

var dates = []string{
	"2024-03-31|2024-10-27|2024-2-29|2023-02-29|0001-01-01|1883-11-18|9999-12-31|0000-01-01|2024-13-01|2100-10-31|epoch",
	"|| 00:00| 2:30|T02:30:00| 01:59:59.9999999| 24:00:00| 23:59:60| 25:00| 12:00:00.5",
	"||||Z| UTC|+01|-0330| +05:45|+01:02:03|+16| America/New_York",
}

func randomInput(r *rand.Rand, of value.Type) (text string) {
	for _, choices := range pieces[of] {
		all := strings.Split(choices, "|")
		text += all[r.IntN(len(all))]
	}
	return text
}

func TestFormsAreReadAndWrittenAsByPostgreSQL(t *testing.T) {
	p, r := sqltest.StartPostgres(t), rand.New(rand.NewPCG(69, 0))
	settings := &value.Settings{}
	settings.Zone, _ = time.LoadLocation("Europe/Vienna")
	if err := p.Conn.Exec(t.Context(), "SET timezone = 'Europe/Vienna'").Close(); err != nil {
		t.Fatal(err)
	}
	compare := func(of value.Type, input string) (answered bool) {
		v, err := value.ParseText(of, input, settings)
		e, _ := errors.AsType[*value.Error](err)
		if e != nil && e.Code == value.FeatureNotSupported {
			return false
		}
		want := p.Conn.ExecParams(t.Context(), "SELECT $1, $1", [][]byte{append([]byte{}, input...)}, []uint32{uint32(of)}, nil, []int16{0, 1}).Read()
		if _, refused := errors.AsType[*pgconn.PgError](want.Err); refused != (err != nil) {
			t.Errorf("%s %q gives %v, and in PostgreSQL %v", of, input, err, want.Err)
		}
		if err != nil || want.Err != nil {
			return false
		}
		if got := value.Format(of, v, settings); got != string(want.Rows[0][0]) {
			t.Errorf("%s %q is %s, want %s", of, input, got, want.Rows[0][0])
		}
		// Forms may differ in their padding, so each side reads the other's.
		ours, _ := value.AppendBinary([]byte{}, of, v)
		if of == value.Numeric && !bytes.Equal(ours, want.Rows[0][1]) { // JDBC reads only PostgreSQL's own
			t.Errorf("numeric %q is %x in binary, want %x", input, ours, want.Rows[0][1])
		}
		if echo := p.Conn.ExecParams(t.Context(), "SELECT $1", [][]byte{ours}, []uint32{uint32(of)}, []int16{1}, nil).Read(); of != value.Int2Vector &&
			(echo.Err != nil || !bytes.Equal(echo.Rows[0][0], want.Rows[0][0])) {
			t.Errorf("%s %q in binary is read as %q, %v", of, input, echo.Rows, echo.Err)
		}
		back, err := value.ParseBinary(of, want.Rows[0][1])
		if e, _ := errors.AsType[*value.Error](err); (e == nil || e.Code != value.FeatureNotSupported) && (err != nil || value.Format(of, back, settings) != string(want.Rows[0][0])) {
			t.Errorf("%s %q is not read back from %x: %v", of, input, want.Rows[0][1], err)
		}
		return true
	}
	for _, of := range value.Types() {
		answered := pieces[of] == nil
		for i := 0; i < 400 && pieces[of] != nil; i++ {
			answered = compare(of, randomInput(r, of)) || answered
		}
		if !answered {
			t.Errorf("no %s was read", of)
		}
	}
	for range 500 {
		compare(value.Float8, strconv.FormatFloat(math.Float64frombits(r.Uint64()), 'g', -1, 64))
		compare(value.Float8, strconv.Itoa(r.IntN(1000))+"e"+strconv.Itoa(15+r.IntN(10)))
		compare(value.Float4, strconv.Itoa(r.IntN(100_000))+"e"+strconv.Itoa(r.IntN(10)))
	}
}

func FuzzWhatIsReadIsWrittenAndReadAgain(f *testing.F) {
	r := rand.New(rand.NewPCG(69, 1))
	for _, of := range value.Types() {
		for range len(pieces[of]) {
			f.Add(uint32(of), randomInput(r, of), false)
		}
		f.Add(uint32(of), "\x00\x00\x00\x00\x00\x00\x00\x01", true)
	}
	f.Fuzz(func(t *testing.T, oid uint32, input string, binary bool) {
		of := value.Type(oid)
		if !of.Known() || !binary && value.CheckText(input) != nil {
			return
		}
		v, err := value.ParseText(of, input, nil)
		if binary {
			v, err = value.ParseBinary(of, []byte(input))
		}
		if err != nil {
			if _, ours := errors.AsType[*value.Error](err); !ours {
				t.Fatalf("%v has no SQLSTATE", err)
			}
			return
		}
		text := value.Format(of, v, nil)
		again, err := value.ParseText(of, text, nil)
		if err == nil && (value.Compare(of, v, again) != 0 || !bytes.Equal(value.AppendKey(nil, of, v), value.AppendKey(nil, of, again))) {
			t.Errorf("%s %q is written as %s, which is another value", of, input, text)
		}
		if _, err := value.AppendBinary(nil, of, v); err != nil {
			t.Error(err)
		}
	})
}
