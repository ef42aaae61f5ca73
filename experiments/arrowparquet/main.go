// Command arrowparquet reads Parquet files with arrow-go, and prints for each its rows, the sum of its numbers and the memory that it took.
package main

import (
	"fmt"
	"os"
	"runtime"

	"github.com/apache/arrow-go/v18/parquet"
	"github.com/apache/arrow-go/v18/parquet/file"
)

func main() {
	for _, path := range os.Args[1:] {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		sum, err := read(path)
		runtime.ReadMemStats(&after)
		fmt.Printf("%s\t%d MiB\tsum %v\t%v\n", path, (after.TotalAlloc-before.TotalAlloc)>>20, sum, err)
	}
}

func read(path string) (sum float64, err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("panic: %v", p)
		}
	}()
	limits := parquet.NewReaderProperties(nil)
	limits.BufferedStreamEnabled, limits.MaxCompressedPageSize, limits.MaxUncompressedPageSize = true, 32<<20, 32<<20
	in, err := file.OpenParquetFile(path, false, file.WithReadProps(limits))
	if err != nil {
		return 0, err
	}
	defer in.Close()
	for g := range in.NumRowGroups() {
		for c := range in.RowGroup(g).NumColumns() {
			chunk, err := in.RowGroup(g).Column(c)
			if err != nil {
				return sum, err
			}
			switch r := chunk.(type) {
			case *file.Int32ColumnChunkReader:
				err = drain(r, func(v int32) { sum += float64(v) })
			case *file.Int64ColumnChunkReader:
				err = drain(r, func(int64) {})
			case *file.Float64ColumnChunkReader:
				err = drain(r, func(v float64) { sum += v })
			case *file.ByteArrayColumnChunkReader:
				err = drain(r, func(parquet.ByteArray) {})
			}
			if err != nil {
				return sum, err
			}
		}
	}
	return sum, nil
}

type batches[T any] interface {
	HasNext() bool
	Err() error
	ReadBatch(size int64, values []T, defined, repeated []int16) (int64, int, error)
}

func drain[T any](r batches[T], use func(T)) error {
	values, levels := make([]T, 1024), make([]int16, 1024)
	for r.HasNext() {
		rows, n, err := r.ReadBatch(int64(len(values)), values, levels, nil)
		if err != nil || rows == 0 {
			return err
		}
		for _, v := range values[:n] {
			use(v)
		}
	}
	return r.Err()
}
