package value

import (
	"encoding/binary"
	"math"
	"sync"

	"github.com/jackc/pgx/v5/pgtype"
)

// The binary forms count from the year 2000.
const (
	daysTo2000   = 10957
	microsTo2000 = daysTo2000 * MicrosPerDay
)

const jsonbVersion = 1

// codecs holds maps of pgtype, each of which is for one goroutine at a time.
var codecs = sync.Pool{New: func() any { return pgtype.NewMap() }}

// AppendBinary appends the binary form of v, which is not NULL.
func AppendBinary(dst []byte, t Type, v Value) ([]byte, error) {
	big := binary.BigEndian
	switch t {
	case Bool:
		return append(dst, byte(v.word)), nil
	case Int2:
		return big.AppendUint16(dst, uint16(v.word)), nil
	case Int4, OID, XID, Regproc, Regclass, Regtype, Regnamespace:
		return big.AppendUint32(dst, uint32(v.word)), nil
	case Int8, Float8, Time:
		return big.AppendUint64(dst, v.word), nil
	case Float4:
		return big.AppendUint32(dst, math.Float32bits(float32(v.Float()))), nil
	case Date:
		return big.AppendUint32(dst, uint32(v.Int()-daysTo2000)), nil
	case Timestamp, Timestamptz:
		return big.AppendUint64(dst, uint64(v.Int()-microsTo2000)), nil
	case Interval:
		s := v.Interval()
		return big.AppendUint32(big.AppendUint32(big.AppendUint64(dst, uint64(s.Micros)), uint32(s.Days)), uint32(s.Months)), nil
	case Numeric:
		return appendBinaryNumeric(dst, v)
	case JSONB:
		dst = append(dst, jsonbVersion)
	case Char:
		if v.Text() == "" {
			return append(dst, 0), nil
		}
	}
	if t.Elem() != 0 {
		return appendBinaryArray(dst, t, v.Array())
	}
	return append(dst, v.Text()...), nil
}

// AppendField appends the length of v's binary form, and then that form. NULL has the length -1.
func AppendField(dst []byte, t Type, v Value) ([]byte, error) {
	dst = binary.BigEndian.AppendUint32(dst, math.MaxUint32)
	if v.IsNull() {
		return dst, nil
	}
	start := len(dst)
	dst, err := AppendBinary(dst, t, v)
	if err != nil {
		return nil, err
	}
	binary.BigEndian.PutUint32(dst[start-4:], uint32(len(dst)-start))
	return dst, nil
}

func appendBinaryNumeric(dst []byte, v Value) ([]byte, error) {
	var n pgtype.Numeric
	if err := n.Scan(Format(Numeric, v, nil)); err != nil {
		return nil, err
	}
	m := codecs.Get().(*pgtype.Map)
	defer codecs.Put(m)
	encoded, err := m.Encode(pgtype.NumericOID, pgtype.BinaryFormatCode, n, nil)
	if err != nil {
		return nil, err
	}
	return appendStripped(dst, encoded), nil
}

// appendStripped drops the groups of four zeros at both ends of a binary numeric. PostgreSQL never sends those, and JDBC misreads them.
func appendStripped(dst, numeric []byte) []byte {
	be := binary.BigEndian
	weight, signAndScale, groups := be.Uint16(numeric[2:]), numeric[4:8], numeric[8:]
	for len(groups) > 0 && be.Uint16(groups) == 0 {
		weight, groups = weight-1, groups[2:]
	}
	for len(groups) > 0 && be.Uint16(groups[len(groups)-2:]) == 0 {
		groups = groups[:len(groups)-2]
	}
	if len(groups) == 0 {
		weight = 0
	}
	return append(append(be.AppendUint16(be.AppendUint16(dst, uint16(len(groups)/2)), weight), signAndScale...), groups...)
}

func appendBinaryArray(dst []byte, t Type, elements []Value) (_ []byte, err error) {
	header := []uint32{1, 0, uint32(t.Elem()), uint32(len(elements)), 1} // dimensions, any nulls, type, length, first index
	switch {
	case isVector(t):
		header[4] = 0
	case len(elements) == 0:
		header = []uint32{0, 0, uint32(t.Elem())}
	}
	for _, e := range elements {
		if e.IsNull() {
			header[1] = 1
		}
	}
	for _, word := range header {
		dst = binary.BigEndian.AppendUint32(dst, word)
	}
	for _, e := range elements {
		if dst, err = AppendField(dst, t.Elem(), e); err != nil {
			return nil, err
		}
	}
	return dst, nil
}

func invalidBinary(t Type) error {
	return Errorf(InvalidBinaryFormat, "incorrect binary data format for type %s", t)
}

// ParseBinary reads a binary form. The value does not keep src.
func ParseBinary(t Type, src []byte) (Value, error) {
	if t == Char && string(src) == "\x00" {
		src = nil
	}
	switch t {
	case JSONB:
		if len(src) == 0 || src[0] != jsonbVersion {
			return Null, invalidBinary(t)
		}
		src = src[1:]
		fallthrough
	case Text, Varchar, Bpchar, Name, Char, JSON, Unknown:
		if err := CheckText(string(src)); err != nil {
			return Null, err
		}
		return ParseText(t, string(src), nil)
	case Numeric:
		return parseBinaryNumeric(src)
	}
	switch {
	case t.Elem() != 0 && !isVector(t):
		return parseBinaryArray(t, src)
	case t.Size() <= 0 || heldAsText(t):
		return Null, Unsupported("binary input of type %s", t)
	case len(src) != int(t.Size()):
		return Null, invalidBinary(t)
	}
	return parseFixed(t, src)
}

func parseFixed(t Type, src []byte) (Value, error) {
	const firstDay, lastDay = -719162, 2932896 // of the years 1 and 9999
	big := binary.BigEndian
	switch t {
	case Bool:
		return NewBool(src[0] != 0), nil
	case Int2:
		return NewInt(int64(int16(big.Uint16(src)))), nil
	case Int4:
		return NewInt(int64(int32(big.Uint32(src)))), nil
	case Int8, Float8:
		return NewInt(int64(big.Uint64(src))), nil
	case Float4:
		return NewFloat(float64(math.Float32frombits(big.Uint32(src)))), nil
	case Interval:
		return NewInterval(Span{int32(big.Uint32(src[12:])), int32(big.Uint32(src[8:])), int64(big.Uint64(src))}), nil
	case Time:
		if micros := big.Uint64(src); micros <= MicrosPerDay {
			return NewInt(int64(micros)), nil
		}
		return Null, Errorf(DatetimeFieldOverflow, "time out of range")
	case Date:
		if days := int64(int32(big.Uint32(src))) + daysTo2000; days >= firstDay && days <= lastDay {
			return NewInt(days), nil
		}
	case Timestamp, Timestamptz:
		micros := int64(big.Uint64(src))
		if days := micros/MicrosPerDay + daysTo2000; days >= firstDay-1 && days <= lastDay+1 {
			return NewInt(micros + microsTo2000), nil
		}
	default:
		return NewInt(int64(big.Uint32(src))), nil
	}
	return Null, Unsupported("a %s outside the years 1 to 9999", t)
}

func parseBinaryNumeric(src []byte) (Value, error) {
	const header = 8 // the count of digits in base 10,000, their weight, the sign and the scale
	if len(src) < header || len(src) != header+2*int(binary.BigEndian.Uint16(src)) {
		return Null, invalidBinary(Numeric)
	}
	weight, scale := int(int16(binary.BigEndian.Uint16(src[2:]))), int(binary.BigEndian.Uint16(src[6:]))
	if max(2*len(src), 4*weight, -4*weight, scale) > maxNumericDigits {
		return Null, Unsupported("a numeric with over %d digits", maxNumericDigits)
	}
	m := codecs.Get().(*pgtype.Map)
	defer codecs.Put(m)
	text, err := pgtype.NumericCodec{}.DecodeDatabaseSQLValue(m, pgtype.NumericOID, pgtype.BinaryFormatCode, src)
	if err != nil {
		return Null, invalidBinary(Numeric)
	}
	return parseNumeric(text.(string))
}

func parseBinaryArray(t Type, src []byte) (Value, error) {
	short := false
	next := func() int {
		if len(src) < 4 {
			short = true
			return 0
		}
		n := int32(binary.BigEndian.Uint32(src))
		src = src[4:]
		return int(n)
	}
	dimensions, _, elem, length := next(), next(), Type(next()), 0
	if dimensions != 0 {
		if length = next(); dimensions != 1 || next() != 1 {
			return Null, Unsupported("an array with bounds or with several dimensions")
		}
	}
	if elem != t.Elem() || length < 0 || length > len(src)/4 {
		return Null, invalidBinary(t)
	}
	elements := make([]Value, length)
	for i := range elements {
		size := next()
		if size == -1 {
			continue
		}
		if size < 0 || size > len(src) {
			return Null, invalidBinary(t)
		}
		var err error
		if elements[i], err = ParseBinary(elem, src[:size]); err != nil {
			return Null, err
		}
		src = src[size:]
	}
	if short || len(src) > 0 {
		return Null, invalidBinary(t)
	}
	return NewArray(elements), nil
}
