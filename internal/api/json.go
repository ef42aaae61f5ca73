package api

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"reflect"
	"slices"
)

// inJSON serves a request that is no query.
func (s *server) inJSON(serve func(ctx context.Context, w *response, r *http.Request) (any, error)) handler {
	return func(w *response, r *http.Request) error {
		answer, err := serve(r.Context(), w, r)
		if err == nil {
			w.Header().Set("Cache-Control", "no-store")
			mounted{w, s}.SendJSON(answer)
		}
		return err
	}
}

// readSmall decodes a body, whose memory stays with the request's meter.
func (s *server) readSmall(w *response, r *http.Request, limit int64, into any) (err error) {
	if w.meter.body, err = s.openRaw(w, r, limit); err != nil {
		return err
	}
	text, err := w.meter.body.readAll(r.Context(), nil, jsonWeight)
	if err != nil {
		return err
	}
	return decodeStrictly(text, into, "body")
}

// SendJSON answers 200 with a value that always encodes.
func (m mounted) SendJSON(answer any) {
	m.Header().Set("Content-Type", "application/json")
	m.Stream(func(to io.Writer) {
		out := bufio.NewWriterSize(to, 16<<10)
		if writeJSON(out, "", answer) == nil {
			_ = out.WriteByte('\n')
			_ = out.Flush() // it fails only if the reader has left
		}
	}, nil)
}

// writeJSON writes some text and then a value. It takes lists an item at a time, so that no long one is held as text.
func writeJSON(out *bufio.Writer, before string, value any) error {
	_, err := out.WriteString(before)
	members, _ := value.(map[string]any)
	switch list := reflect.ValueOf(value); {
	case err != nil:
		return err
	case len(members) > 0:
		before = "{"
		for _, name := range slices.Sorted(maps.Keys(members)) {
			_, _, before = writeJSON(out, before, name), writeJSON(out, ":", members[name]), "," // out keeps its error
		}
		return out.WriteByte('}')
	case list.Kind() == reflect.Slice && list.Len() > 0 && list.Type().Elem().Kind() != reflect.Uint8:
		before = "["
		for i := 0; i < list.Len() && err == nil; i++ {
			err, before = writeJSON(out, before, list.Index(i).Addr().Interface()), ","
		}
		return out.WriteByte(']')
	}
	text, err := json.Marshal(value)
	if err == nil {
		_, err = out.Write(text)
	}
	return err
}
