package reader

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/shardline/shardline/client"
)

const (
	readBytes = 256 << 10
	// headBytes is how much of a text file shows its layout.
	headBytes = 1 << 20
	// tarMagicAt is where a tar archive says that it is one.
	tarMagicAt = 257
)

// Source is a file that can be read several times. It keeps the size that the file had at first, so that
// every reading sees the same bytes of a file that is still growing.
type Source struct {
	ctx      context.Context
	file     *os.File
	size     int64
	sheet    *Table // once a workbook is open, its sheet has taken the file's place
	Stem     string // the base name less its extensions
	progress func(phase string, done, total int64)
}

// Open opens a file, or stdin if the path is "-". Progress, if set, is told how many bytes each reading has passed.
func Open(ctx context.Context, path string, stdin io.Reader, progress func(string, int64, int64)) (*Source, error) {
	s := &Source{ctx: ctx, progress: func(phase string, done, total int64) {
		if progress != nil && phase != "" {
			progress(phase, done, total)
		}
	}}
	if path == "-" {
		return s, s.spool(stdin)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
		s.file, s.size, s.Stem = file, info.Size(), stem(path)
		return s, nil
	}
	defer file.Close()
	return s, s.spool(file)
}

// Namesake returns another of the files whose name gives the same _measurement as that of path, or "".
func Namesake(path string, files []string) string {
	for _, other := range files {
		if stem(other) == stem(path) && filepath.Dir(other) != filepath.Dir(path) {
			return other
		}
	}
	return ""
}

func stem(path string) string {
	name := filepath.Base(path)
	if ext := strings.ToLower(filepath.Ext(name)); ext == ".gz" || ext == ".zst" {
		name = name[:len(name)-len(ext)]
	}
	return strings.TrimSuffix(name, filepath.Ext(name))
}

// spool makes a temporary copy of r the source's file.
func (s *Source) spool(r io.Reader) error {
	return s.replace(func(w io.Writer) error {
		_, err := io.Copy(w, r)
		return err
	})
}

// unpack decompresses a file that does not start with its format's magic, so that it can be read at any place.
func (s *Source) unpack(magic string) error {
	start := make([]byte, len(magic))
	if _, err := s.file.ReadAt(start, 0); err == nil && string(start) == magic {
		return nil
	}
	return s.read(Checking, s.spool)
}

// replace makes the source's file a temporary one that write fills.
func (s *Source) replace(write func(io.Writer) error) error {
	file, err := os.CreateTemp("", "shardline-import-")
	if err != nil {
		return err
	}
	// The open file outlives its name, and so leaves nothing behind however the process ends.
	removed := os.Remove(file.Name())
	written := write(file)
	size, err := file.Seek(0, io.SeekCurrent)
	err = errors.Join(removed, written, err)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	s.Close()
	s.file, s.size = file, size
	return nil
}

// Close releases the file.
func (s *Source) Close() {
	if s.file != nil {
		_ = s.file.Close() // it holds nothing to keep
	}
}

// meter reports progress, and ends a reading when the import is interrupted.
type meter struct {
	*Source
	phase string
	done  int64
}

func (m *meter) Read(p []byte) (int, error) {
	if err := m.ctx.Err(); err != nil {
		return 0, err
	}
	n, err := io.NewSectionReader(m.file, 0, m.size).ReadAt(p, m.done)
	m.done += int64(n)
	m.progress(m.phase, m.done, m.size)
	return n, err
}

// read passes the decompressed bytes to use. An empty phase shows no progress.
func (s *Source) read(phase string, use func(io.Reader) error) error {
	raw := bufio.NewReaderSize(&meter{Source: s, phase: phase}, readBytes)
	magic, _ := raw.Peek(4) // a failure recurs at the first Read
	switch {
	case bytes.HasPrefix(magic, []byte("\x1f\x8b")):
		r, err := gzip.NewReader(raw)
		if err != nil {
			return fmt.Errorf("gzip: %w", err)
		}
		return use(decompressed{r})
	case string(magic) == "\x28\xb5\x2f\xfd":
		r, err := zstd.NewReader(raw)
		if err != nil {
			return err
		}
		defer r.Close()
		return use(decompressed{r})
	}
	return use(raw)
}

// decompressed says what a decompressor's errors mean.
type decompressed struct{ io.Reader }

func (d decompressed) Read(p []byte) (int, error) {
	n, err := d.Reader.Read(p)
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, context.Canceled) {
		err = fmt.Errorf("the compressed file is cut short or damaged (%v)", err)
	}
	return n, err
}

// readText is read for text, which it passes on as UTF-8.
func (s *Source) readText(phase, encodingName string, use func(io.Reader) error) error {
	stated := encoding.Nop
	if encodingName != "" {
		var err error
		stated, err = htmlindex.Get(encodingName)
		if err != nil {
			return fmt.Errorf("--encoding %q is unknown: try utf-8, utf-16le, windows-1252 or shift_jis", encodingName)
		}
	}
	return s.read(phase, func(r io.Reader) error {
		return use(transform.NewReader(r, unicode.BOMOverride(stated.NewDecoder())))
	})
}

// head returns the first lines of a text file.
func (s *Source) head(encodingName string) (head []byte, err error) {
	err = s.readText("", encodingName, func(r io.Reader) error {
		head, err = io.ReadAll(io.LimitReader(r, headBytes))
		return err
	})
	if end := bytes.LastIndexByte(head, '\n'); len(head) == headBytes && end >= 0 {
		head = head[:end+1]
	}
	return head, err
}

// linePoint matches the start of line protocol: a measurement, any tags, and a field.
var linePoint = regexp.MustCompile(`^(\\.|[^ ,\\])+(,(\\.|[^ ,=\\])+=(\\.|[^ ,\\])+)* +(\\.|[^ ,=\\])+=[-+\d".tTfF]`)

// Format tells the formats apart by content, since names like .txt and .dat say nothing.
func (s *Source) Format(encodingName string) (Format, error) {
	if s.sheet != nil {
		return Workbook, nil
	}
	head, err := s.head(encodingName)
	starts := func(magic string) bool { return bytes.HasPrefix(head, []byte(magic)) }
	switch {
	case err != nil:
		return "", err
	case len(bytes.TrimSpace(head)) == 0:
		return "", errors.New("the file is empty")
	case starts(parquetMagic):
		return Parquet, nil
	case starts("\xff\xff\xff\xff"), starts("ARROW1"):
		return Arrow, nil
	case starts(zipMagic):
		return Workbook, nil
	case len(head) > tarMagicAt && bytes.HasPrefix(head[tarMagicAt:], []byte("ustar")) && head[tarMagicAt-1] == 0:
		return "", errors.New("this is a tar archive: unpack it, and import its files")
	case starts("\xd0\xcf\x11\xe0"):
		return "", errors.New("this is an Excel workbook in the old format, or one with a password: save it as plain .xlsx or as CSV")
	case exportStart.Match(head): // a label with a space makes its rows look like line protocol
		return Delimited, nil
	}
	points, others := 0, 0
	var lines lineReader
	for rest := head[:min(len(head), readBytes)]; len(rest) > 0 && points+others < 2000; {
		n, _ := client.LineLength(rest)
		line := lines.next(rest[:n])
		rest = rest[n:]
		if linePoint.Match(line.Text) {
			points++
		} else if line.IsData() {
			others++
		}
	}
	if points > 0 && points >= others {
		return LineProtocol, nil
	}
	return Delimited, nil
}
