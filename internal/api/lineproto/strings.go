package lineproto

import (
	"bytes"
	"unsafe"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/spell"
)

// addString takes a field of the line at hand, by what stands between its quotes. It returns why that is refused, if it is.
func (p *Parser) addString(name batch.NameID, quoted []byte) batch.Reason {
	if !p.allowed.Allows(p.builder.NameText(name)) {
		return batch.Forbidden
	}
	if len(quoted) > 2*spell.MaxBytes {
		return batch.BadString
	}
	text := p.unescape(quoted)
	s := unsafe.String(unsafe.SliceData(text), len(text)) // the builder keeps only a copy
	if spell.Check(s) != nil {
		return batch.BadString
	}
	p.ids, p.values = append(p.ids, p.builder.TextName(name)), append(p.values, p.builder.Code(s))
	return ""
}

// unescape drops the backslash before a quote or a backslash. Any other is itself.
func (p *Parser) unescape(quoted []byte) []byte {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return quoted
	}
	p.unescaped = p.unescaped[:0]
	for i := 0; i < len(quoted); i++ {
		if quoted[i] == '\\' && i+1 < len(quoted) && (quoted[i+1] == '"' || quoted[i+1] == '\\') {
			i++
		}
		p.unescaped = append(p.unescaped, quoted[i])
	}
	return p.unescaped
}
