package client

import (
	"bytes"
	"encoding/json"
	"math"
	"reflect"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"
)

// decode reads an answer of numbers, as a node writes it, several times faster than package json. That gets any other.
func (a *Aggregates) decode(body []byte) error {
	const list = `,"series":[`
	head, rest, found := bytes.Cut(body, []byte(list))
	if found && !bytes.Contains(rest, textType) && json.Unmarshal(append(bytes.Clone(head), '}'), a) == nil {
		r := windowsReader{rest: rest, names: map[string]string{}}
		if a.Series = r.allSeries(); !r.failed && string(bytes.TrimSpace(r.rest)) == "}" {
			return nil
		}
	}
	*a = Aggregates{Cost: a.Cost}
	return json.Unmarshal(body, a)
}

// windowsMembers has the index of each field of Windows, by its name in JSON.
var windowsMembers = sync.OnceValue(func() map[string]int {
	members := map[string]int{}
	for field := range reflect.TypeFor[Windows]().Fields() {
		if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "" {
			members[name] = field.Index[0]
		}
	}
	return members
})

// windowsReader fails at anything that a node does not write, such as a space.
type windowsReader struct {
	rest   []byte
	failed bool
	names  map[string]string // of series and labels, which repeat
	// The lists are cut from these.
	integers []int64
	floats   []float64
}

func (r *windowsReader) skip(c byte) bool {
	found := len(r.rest) > 0 && r.rest[0] == c
	if found {
		r.rest = r.rest[1:]
	}
	return found
}

func (r *windowsReader) expect(c byte) { r.failed = !r.skip(c) || r.failed }

// items calls read for each item of a list or an object that has been opened.
func (r *windowsReader) items(end byte, read func()) {
	for first := true; !r.failed && !r.skip(end); first = false {
		if !first {
			r.expect(',')
		}
		read()
	}
}

func (r *windowsReader) allSeries() []Windows {
	all := make([]Windows, 0, bytes.Count(r.rest, []byte(`{"name":`)))
	r.items(']', func() {
		all = append(all, Windows{})
		r.expect('{')
		r.items('}', func() { r.member(&all[len(all)-1]) })
	})
	return all
}

func (r *windowsReader) member(w *Windows) {
	name := r.text()
	r.expect(':')
	var into any
	if i, known := windowsMembers()[string(name)]; known {
		into = reflect.ValueOf(w).Elem().Field(i).Addr().Interface()
	}
	switch column := into.(type) {
	case *[]int64:
		*column = readList(r, &r.integers, 0, func(s string) (int64, error) { return strconv.ParseInt(s, 10, 64) })
	case *[]float64:
		*column = readList(r, &r.floats, 0, parseFloat)
	case *Sums:
		*column = readList(r, &r.floats, math.NaN(), parseFloat)
	default:
		r.nameOrLabels(string(name), &w.Series)
	}
}

func (r *windowsReader) nameOrLabels(member string, s *Series) {
	if member == "name" {
		s.Name = r.name()
		return
	}
	r.failed = r.failed || member != "labels" || s.Labels != nil
	s.Labels = map[string]string{}
	r.expect('{')
	r.items('}', func() {
		name := r.name()
		r.expect(':')
		s.Labels[name] = string(r.text())
	})
}

func (r *windowsReader) name() string {
	text := r.text()
	name, known := r.names[string(text)]
	if !known {
		name = string(text)
		r.names[name] = name
	}
	return name
}

// text returns a string's bytes, which may lie in the answer.
func (r *windowsReader) text() []byte {
	r.expect('"')
	for i, plain := 0, true; i < len(r.rest); i++ {
		switch c := r.rest[i]; {
		case c == '"':
			text := r.rest[:i]
			if r.rest = r.rest[i+1:]; plain {
				return text
			}
			var s string
			r.failed = json.Unmarshal([]byte(`"`+string(text)+`"`), &s) != nil || r.failed
			return []byte(s)
		case c == '\\':
			i, plain = i+1, false
		case c < ' ' || c >= utf8.RuneSelf:
			plain = false
		}
	}
	r.failed = true
	return nil
}

func parseFloat(s string) (float64, error) { return strconv.ParseFloat(s, 64) }

func readList[T int64 | float64](r *windowsReader, spare *[]T, null T, parse func(string) (T, error)) []T {
	r.expect('[')
	items, rest, closed := bytes.Cut(r.rest, []byte("]"))
	if r.rest, r.failed = rest, r.failed || !closed; r.failed || len(items) == 0 {
		return []T{}
	}
	n := bytes.Count(items, []byte(",")) + 1
	if len(*spare) < n {
		*spare = make([]T, max(n, min(len(rest)/8, 4<<10)))
	}
	list := (*spare)[:0:n]
	*spare = (*spare)[n:]
	for item := range strings.SplitSeq(string(items), ",") {
		v, err := null, error(nil)
		if item != "null" {
			v, err = parse(item)
		}
		list, r.failed = append(list, v), r.failed || err != nil
	}
	return list
}
