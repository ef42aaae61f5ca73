package tree

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/sql/value"
)

// Body returns a body of a scalar function for one use. If its arguments can be large, it keeps to the statement's limits.
func (f *Function) Body() Body {
	body := f.Eval
	switch {
	case f.NewEval != nil:
		body = f.NewEval()
	case body == nil:
		return func(*value.Settings, []value.Value) (value.Value, error) { return value.Null, f.Refusal() }
	}
	if !slices.ContainsFunc(f.Params, value.Type.IsLong) {
		return body
	}
	if share := f.ScratchShare(); share > 0 {
		return withScratch(body, share)
	}
	return func(s *value.Settings, args []value.Value) (value.Value, error) {
		if err := s.Stopped(); err != nil {
			return value.Null, err
		}
		return body(s, args)
	}
}

// ScratchShare is how many bytes a body may use at once for each byte of its arguments.
func (f *Function) ScratchShare() int {
	const ofCopies, ofParsing = 8, 64
	isJSON := func(t value.Type) bool { return t == value.JSONB || t.Elem() == value.JSONB }
	switch {
	case isJSON(f.Result) || slices.ContainsFunc(f.Params, isJSON): // which even a comparison parses
		return ofParsing
	case f.Inspects:
		return 0
	case f.Name == Cast && f.Result.Elem() != 0 && cmp.Or(f.Params[0].Elem(), f.Params[0]).IsLong():
		return ofParsing
	}
	return ofCopies
}

// withScratch counts that room during a call. It copies the result, of which a few bytes might otherwise keep a long argument in memory.
func withScratch(body Body, share int) Body {
	const short = 256
	return func(s *value.Settings, args []value.Value) (value.Value, error) {
		bytes := 0
		for i := range args {
			if err := s.Stopped(); err != nil {
				return value.Null, err
			}
			bytes += args[i].Bytes()
		}
		if bytes <= short {
			return body(s, args)
		}
		if err := s.Take(share * bytes); err != nil {
			return value.Null, err
		}
		defer s.Give(share * bytes)
		v, err := body(s, args)
		return v.Detached(), err
	}
}
