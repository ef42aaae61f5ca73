package reader

import (
	"fmt"
	"math/big"
	"strconv"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

// spellLocal spells a time in UTC as the reading of a local clock, to which --timezone applies. Package time is quick at this one layout.
func spellLocal(t time.Time) string { return strings.TrimSuffix(t.Format(time.RFC3339Nano), "Z") }

// parquetColumn turns a column's values into the cells of a table, so that Parquet and CSV obey the same rules.
type parquetColumn struct {
	index     int
	spell     func(parquet.Value) string
	kind      parquet.Kind // floats are never spelled, and 32 bits may be read as 64
	levelBits int          // of the numbers that mark its nulls

	ranged    bool
	low, high float64 // of the current chunk
}

// takeRange reads a chunk's least and greatest values. In a file without checksums, nothing else can show a changed one.
func (c *parquetColumn) takeRange(chunk *format.ColumnMetaData, wanted bool) {
	low, high, kind := chunk.Statistics.MinValue, chunk.Statistics.MaxValue, parquet.Kind(chunk.Type)
	size := map[parquet.Kind]int{parquet.Float: 4, parquet.Double: 8, parquet.Int64: 8}[kind]
	if c.ranged = wanted && size > 0 && len(low) == size && len(high) == size; c.ranged {
		c.low, c.high = parquetFloat(kind.Value(low)), parquetFloat(kind.Value(high))
		c.ranged = c.low <= c.high // unless they are NaN, or unsigned
	}
}

func parquetFloat(v parquet.Value) float64 {
	switch v.Kind() {
	case parquet.Float:
		return float64(v.Float())
	case parquet.Int64:
		return float64(v.Int64())
	}
	return v.Double()
}

func logicalType(typ parquet.Type) format.LogicalTypeValue {
	if l := typ.LogicalType(); l != nil {
		return l.Value
	}
	return nil
}

func isInteger(typ parquet.Type) bool {
	_, is := logicalType(typ).(*format.IntType)
	return is || logicalType(typ) == nil && (typ.Kind() == parquet.Int32 || typ.Kind() == parquet.Int64)
}

func isDecimal(typ parquet.Type) bool {
	_, is := logicalType(typ).(*format.DecimalType)
	return is
}

// spelling returns what makes a cell of a value.
func spelling(typ parquet.Type) func(parquet.Value) string {
	switch l := logicalType(typ).(type) {
	case *format.TimestampType:
		return spellTimestamp(l)
	case *format.DateType:
		return func(v parquet.Value) string { return time.Unix(86400*int64(v.Int32()), 0).UTC().Format(time.DateOnly) }
	case *format.TimeType:
		return func(v parquet.Value) string {
			return parquetInstant(parquetInteger(v).Int64(), l.Unit).Format("15:04:05.999999999")
		}
	case *format.UUIDType:
		return func(v parquet.Value) string {
			b := v.ByteArray()
			return fmt.Sprintf("%x-%x-%x-%x-%x", b[:4], b[4:6], b[6:8], b[8:10], b[10:])
		}
	case *format.DecimalType:
		return func(v parquet.Value) string {
			if l.Scale == 0 {
				return parquetInteger(v).String()
			}
			return fmt.Sprintf("%se%d", parquetInteger(v), -l.Scale) // the exponent keeps 1.234 from looking ambiguous
		}
	case *format.IntType:
		if !l.IsSigned && l.BitWidth == 64 {
			return func(v parquet.Value) string { return strconv.FormatUint(v.Uint64(), 10) }
		} else if !l.IsSigned {
			return func(v parquet.Value) string { return strconv.FormatUint(uint64(v.Uint32()), 10) }
		}
	}
	if typ.Kind() == parquet.Int96 {
		return spellInt96
	}
	return parquet.Value.String
}

// spellInt96 spells the timestamps of Spark and Impala: nanoseconds in the day, and the Julian day. They name no zone.
func spellInt96(v parquet.Value) string {
	const unixEpochDay = 2440588
	words := v.Int96()
	return spellLocal(time.Unix(86400*(int64(words[2])-unixEpochDay), int64(words[1])<<32|int64(words[0])).UTC())
}

func spellInt96InUTC(v parquet.Value) string { return spellInt96(v) + "Z" }

func spellTimestamp(l *format.TimestampType) func(parquet.Value) string {
	return func(v parquet.Value) string {
		if !l.IsAdjustedToUTC {
			return spellLocal(parquetInstant(v.Int64(), l.Unit))
		}
		return parquetInstant(v.Int64(), l.Unit).Format(time.RFC3339Nano)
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
