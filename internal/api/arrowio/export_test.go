package arrowio

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/model/series"
)

func TestAnExportsBytesDoNotDependOnItsPieces(t *testing.T) {
	const points = 2*exportRowPoints + 5
	times, values, words := make([]int64, points), make([]float64, points), make([]string, points)
	for i := range times {
		times[i], values[i], words[i] = int64(i), float64(i), strings.Repeat("x", i%40)
	}
	export := func(longestPiece int) []byte {
		var out bytes.Buffer
		rng := rand.New(rand.NewPCG(1, uint64(longestPiece)))
		w := NewExportWriter(NewWriter(&out, Header{Types: true, Text: true}))
		var err error
		for _, s := range []series.Series{{Name: "a"}, series.Series{Name: "a"}.Text(), {Name: "b"}} {
			for from := 0; from < points; {
				to := min(points, from+1+rng.IntN(longestPiece))
				if series.IsText(s.Name) {
					err = errors.Join(err, w.WriteText(s, times[from:to], words[from:to]))
				} else {
					err = errors.Join(err, w.WriteTyped(s, series.Float, times[from:to], values[from:to]))
				}
				from = to
			}
		}
		if err := errors.Join(err, w.Close()); err != nil {
			t.Fatal(err)
		}
		return out.Bytes()
	}
	want := export(1)
	for _, longestPiece := range []int{100, exportRowPoints, 10 * points} {
		if !bytes.Equal(export(longestPiece), want) {
			t.Errorf("pieces of up to %d points give other bytes", longestPiece)
		}
	}
	r, err := NewReader(bytes.NewReader(want))
	if err != nil {
		t.Fatal(err)
	}
	var gotT []int64
	var gotV []float64
	var gotWords []string
	for row, err := r.Next(); !errors.Is(err, io.EOF); row, err = r.Next() {
		if err != nil {
			t.Fatal(err)
		}
		gotT, gotV = append(gotT, row.T...), append(gotV, row.V...)
		for _, word := range row.Text {
			gotWords = append(gotWords, strings.Clone(word))
		}
	}
	if !slices.Equal(gotT, slices.Repeat(times, 3)) || !slices.Equal(gotV, slices.Repeat(values, 2)) || !slices.Equal(gotWords, words) {
		t.Error("the points have changed")
	}
}
