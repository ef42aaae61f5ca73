package reader

import (
	"bytes"
	"encoding/csv"
	"fmt"

	"golang.org/x/text/transform"

	"github.com/shardline/shardline/internal/tools/importer/ask"
)

// Escape says what a backslash means inside quotes.
type Escape string

// The zero Escape is NoEscape, but stops at a record that has a backslash before a quote and is no valid CSV.
const (
	Backslash Escape = "backslash" // \" is a quote, and \\ a backslash
	NoEscape  Escape = "none"
)

// checkNoEscapes looks at the text of a record.
func checkNoEscapes(raw []byte, lenient *csv.Reader) error {
	if !bytes.Contains(raw, []byte(`\"`)) {
		return nil
	}
	strict := csv.NewReader(bytes.NewReader(raw))
	strict.Comma, strict.TrimLeadingSpace = lenient.Comma, lenient.TrimLeadingSpace
	if _, err := strict.Read(); err == nil {
		return nil
	}
	line, _ := lenient.FieldPos(0)
	return ask.For("--escape", string(Backslash), fmt.Errorf("line %d has a backslash before a quote, where CSV doubles the quote: "+
		"pass --escape backslash if it escapes the quote, or --escape none if it is a part of the text", line))
}

// unescape rewrites the backslashes of quoted cells as CSV has them.
type unescape struct {
	delimiter      byte // its last
	quoted, inCell bool // inCell says that a bare cell has begun, so that a quote opens nothing
}

func (u *unescape) Reset() { u.quoted, u.inCell = false, false }

func (u *unescape) Transform(dst, src []byte, atEOF bool) (written, read int, err error) {
	for read < len(src) {
		if len(dst)-written < 2 {
			return written, read, transform.ErrShortDst
		}
		b, rest := src[read], src[read+1:]
		escapes := u.quoted && b == '\\'
		switch {
		case escapes && len(rest) == 0 && !atEOF:
			return written, read, transform.ErrShortSrc
		case escapes && len(rest) > 0 && rest[0] == '"':
			dst[written], b = '"', '"'
			written, read = written+1, read+1
		case escapes && len(rest) > 0 && rest[0] == '\\':
			read++
		case b == '"' && !u.inCell:
			u.quoted = !u.quoted
		case !u.quoted:
			u.inCell = b != u.delimiter && b != '\n' && (u.inCell || b != ' ')
		}
		dst[written] = b
		written, read = written+1, read+1
	}
	return written, read, nil
}
