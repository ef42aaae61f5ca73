package importer

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

// parquetRows is how many rows are decoded at a time.
const parquetRows = 1024

// parquetColumn turns a column's values into the cells of a table, so that Parquet and CSV obey the same rules.
type parquetColumn struct {
	spell  func(parquet.Value) string
	isTime bool
	direct bool // a float that is used as it is, and never spelled
}

func (j *job) openParquet(times *timeline) (t *table, err error) {
	defer recoverDamage(&err)
	j.report.Unit, times.place = "row", "row"
	magic := make([]byte, len("PAR1"))
	if _, err := j.source.file.ReadAt(magic, 0); err != nil || string(magic) != "PAR1" {
		if err := j.source.read(checking, j.source.spool); err != nil { // a compressed file cannot seek
			return nil, err
		}
	}
	var file *parquet.File
	if err = checkParquetSizes(j.source.file, j.source.size); err == nil {
		file, err = parquet.OpenFile(j.source.file, j.source.size, parquet.SkipBloomFilters(true), parquet.SkipPageIndex(true))
	}
	if err != nil {
		return nil, fmt.Errorf("the Parquet file is cut short or damaged: %w", err)
	}
	t = &table{likelyDot: true}
	var columns []parquetColumn
	for _, path := range file.Schema().Columns() {
		leaf, _ := file.Schema().Lookup(path...)
		name := strings.Join(path, ".")
		// The library does not pass on that two bytes are a float16.
		if typ := leaf.Node.Type(); leaf.MaxRepetitionLevel > 0 || typ.Kind() == parquet.FixedLenByteArray && typ.Length() == 2 && !isDecimal(typ) {
			if name = path[0]; !slices.Contains(j.SkipColumns, name) {
				return nil, fmt.Errorf("the column %q holds lists, maps or float16, which import cannot read: pass --skip-column %q", name, name)
			}
		}
		t.headings, columns = append(t.headings, name), append(columns, newParquetColumn(leaf.Node.Type()))
	}
	if t.time, err = parquetTime(t, columns, j.TimeColumns); err != nil {
		return nil, err
	}
	for c := range columns {
		columns[c].direct = columns[c].direct && !slices.Contains(t.time, c) && !slices.Contains(j.TagColumns, t.headings[c])
	}
	j.report.note("the time is in %q", t.timeText(&row{cells: t.headings}))
	t.rows = func(phase string, visit func(*row) error) error { return j.readParquet(file, columns, phase, visit) }
	return t, nil
}

// recoverDamage turns the library's panics on damaged files into errors.
func recoverDamage(err *error) {
	if p := recover(); p != nil {
		*err = fmt.Errorf("the Parquet file is damaged: %v", p)
	}
}

func parquetTime(t *table, columns []parquetColumn, names []string) ([]int, error) {
	if len(names) > 0 {
		return t.find("--time-column", names)
	}
	c := slices.IndexFunc(columns, func(c parquetColumn) bool { return c.isTime })
	if c < 0 {
		c = slices.IndexFunc(t.headings, timeHeading.MatchString)
	}
	if c < 0 {
		return nil, fmt.Errorf("found no column of times: pass --time-column with one of %.1000s", quoteAll(t.headings))
	}
	return []int{c}, nil
}

func (j *job) readParquet(file *parquet.File, columns []parquetColumn, phase string, visit func(*row) error) (err error) {
	defer recoverDamage(&err)
	in := parquet.NewReader(file)
	defer in.Close()
	batch := make([]parquet.Row, parquetRows)
	r := row{cells: make([]string, len(columns)), floats: make([]float64, len(columns))}
	for {
		n, readErr := in.ReadRows(batch)
		for _, values := range batch[:n] {
			r.line++
			for _, v := range values {
				c := v.Column()
				r.cells[c], r.floats[c] = "", math.NaN()
				switch {
				case v.IsNull():
				case columns[c].direct:
					r.floats[c] = parquetFloat(v)
				default:
					r.cells[c] = columns[c].spell(v)
				}
			}
			if err := visit(&r); err != nil {
				return err
			}
		}
		j.source.progress(phase, int64(float64(r.line)/float64(max(file.NumRows(), 1))*float64(j.source.size)), j.source.size)
		switch {
		case errors.Is(readErr, io.EOF) && int64(r.line) == file.NumRows():
			return nil
		case readErr != nil:
			return fmt.Errorf("the Parquet file is damaged after row %d: %v", r.line, readErr)
		case j.source.ctx.Err() != nil:
			return j.source.ctx.Err()
		}
	}
}

func parquetFloat(v parquet.Value) float64 {
	if v.Kind() == parquet.Float {
		return float64(v.Float())
	}
	return v.Double()
}

func logicalType(typ parquet.Type) format.LogicalTypeValue {
	if l := typ.LogicalType(); l != nil {
		return l.Value
	}
	return nil
}

func isDecimal(typ parquet.Type) bool {
	_, is := logicalType(typ).(*format.DecimalType)
	return is
}

func newParquetColumn(typ parquet.Type) parquetColumn {
	switch l := logicalType(typ).(type) {
	case *format.TimestampType:
		return parquetColumn{isTime: true, spell: spellTimestamp(l)}
	case *format.DateType:
		return parquetColumn{isTime: true, spell: func(v parquet.Value) string {
			return time.Unix(86400*int64(v.Int32()), 0).UTC().Format(time.DateOnly)
		}}
	case *format.TimeType:
		return parquetColumn{spell: func(v parquet.Value) string {
			return parquetInstant(parquetInteger(v).Int64(), l.Unit).Format("15:04:05.999999999")
		}}
	case *format.DecimalType: // the exponent keeps 1.234 from looking ambiguous
		return parquetColumn{spell: func(v parquet.Value) string {
			if l.Scale == 0 {
				return parquetInteger(v).String()
			}
			return fmt.Sprintf("%se%d", parquetInteger(v), -l.Scale)
		}}
	case *format.IntType:
		if !l.IsSigned && l.BitWidth == 64 {
			return parquetColumn{spell: func(v parquet.Value) string { return strconv.FormatUint(v.Uint64(), 10) }}
		} else if !l.IsSigned {
			return parquetColumn{spell: func(v parquet.Value) string { return strconv.FormatUint(uint64(v.Uint32()), 10) }}
		}
	}
	switch typ.Kind() {
	case parquet.Float, parquet.Double:
		return parquetColumn{direct: true, spell: func(v parquet.Value) string { return strconv.FormatFloat(parquetFloat(v), 'f', -1, 64) }}
	case parquet.Int96: // Spark's and Impala's timestamps: nanoseconds in the day, and the Julian day
		return parquetColumn{isTime: true, spell: func(v parquet.Value) string {
			const unixEpochDay = 2440588
			words := v.Int96()
			return time.Unix(86400*(int64(words[2])-unixEpochDay), int64(words[1])<<32|int64(words[0])).UTC().Format(time.RFC3339Nano)
		}}
	}
	return parquetColumn{spell: func(v parquet.Value) string { return strings.TrimSpace(v.String()) }}
}

func spellTimestamp(l *format.TimestampType) func(parquet.Value) string {
	return func(v parquet.Value) string {
		text := parquetInstant(v.Int64(), l.Unit).Format(time.RFC3339Nano)
		if !l.IsAdjustedToUTC { // a local clock's reading, to which --timezone applies
			return strings.TrimSuffix(text, "Z")
		}
		return text
	}
}

func parquetInstant(n int64, unit format.TimeUnit) time.Time {
	switch unit.Value.(type) {
	case *format.MilliSeconds:
		return time.UnixMilli(n).UTC()
	case *format.MicroSeconds:
		return time.UnixMicro(n).UTC()
	}
	return time.Unix(0, n).UTC()
}

// parquetInteger returns an integer that is stored as such, or as big-endian two's complement.
func parquetInteger(v parquet.Value) *big.Int {
	switch v.Kind() {
	case parquet.Int32:
		return big.NewInt(int64(v.Int32()))
	case parquet.Int64:
		return big.NewInt(v.Int64())
	}
	b := v.ByteArray()
	n := new(big.Int).SetBytes(b)
	if len(b) > 0 && b[0] >= 0x80 {
		n.Sub(n, new(big.Int).Lsh(big.NewInt(1), uint(8*len(b))))
	}
	return n
}
