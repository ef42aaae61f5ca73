package reader

import (
	"archive/zip"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// The limits of a workbook once it is unpacked: of a sheet, and of each part that is held in memory.
const maxSheetBytes, maxPartBytes = 8 << 30, 256 << 20

// xlsx is an open workbook, as ECMA-376 lays it out. Each part is read to its end, so that its checksum is checked.
type xlsx struct {
	archive *zip.Reader
	names   []string          // of the sheets
	sheets  map[string]string // the part of each
	strings []string
	styles  []shownAs

	from1904 bool
	stale    bool // its writer asks for the formulas to be calculated on opening
	behind   bool // it was saved without bringing its formulas up to date
}

// shownAs is what a cell's format makes of its number. Nothing else tells a date from a count of days.
type shownAs uint8

const (
	asNumber shownAs = iota // or as a length of time
	asDate
	asClock
)

// richText is a string, whole or in runs.
type richText struct {
	Text string   `xml:"t"`
	Runs []string `xml:"r>t"`
}

var escapedRune = regexp.MustCompile(`_x[[:xdigit:]]{4}_`)

func (t *richText) String() string {
	return escapedRune.ReplaceAllStringFunc(t.Text+strings.Join(t.Runs, ""), func(escape string) string {
		code, _ := strconv.ParseUint(escape[2:6], 16, 16) // the pattern has checked it
		return string(rune(code))
	})
}

// walk passes each element of a part to visit, which may decode it.
func (x *xlsx) walk(name string, most uint64, visit func(*xml.Decoder, *xml.StartElement) error) error {
	at := slices.IndexFunc(x.archive.File, func(f *zip.File) bool { return strings.EqualFold(f.Name, name) })
	if at < 0 {
		return fmt.Errorf("it has no part %.80q", name)
	} else if x.archive.File[at].UncompressedSize64 > most {
		return fmt.Errorf("%s unpacks to over %d MiB", name, most>>20)
	}
	part, err := x.archive.File[at].Open()
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	defer part.Close()
	limit := &recordLimit{Reader: part}
	for in := xml.NewDecoder(limit); ; limit.pending = 0 {
		token, err := in.Token()
		if start, ok := token.(xml.StartElement); ok {
			err = visit(in, &start)
		} else if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
}

// each passes on the elements of a small part that have one of the names, decoded.
func each[T any](x *xlsx, part string, use func(name string, element *T), names ...string) error {
	return x.walk(part, maxPartBytes, func(in *xml.Decoder, e *xml.StartElement) error {
		if !slices.Contains(names, e.Name.Local) {
			return nil
		}
		var element T
		err := in.DecodeElement(&element, e)
		use(e.Name.Local, &element)
		return err
	})
}

// related returns the parts that one refers to, by their IDs and by their kinds.
func (x *xlsx) related(part string) (map[string]string, error) {
	parts := map[string]string{}
	dir, file := path.Split(part)
	return parts, each(x, dir+"_rels/"+file+".rels", func(_ string, r *struct {
		ID     string `xml:"Id,attr"`
		Type   string `xml:",attr"`
		Target string `xml:",attr"`
	},
	) {
		target, absolute := strings.CutPrefix(r.Target, "/")
		if !absolute {
			target = path.Join(dir, target)
		}
		parts["#"+r.ID], parts[path.Base(r.Type)] = target, target
	}, "Relationship")
}

func openXLSX(file io.ReaderAt, size int64) (*xlsx, error) {
	archive, err := zip.NewReader(file, size)
	if err != nil {
		return nil, err
	}
	x := &xlsx{archive: archive, sheets: map[string]string{}}
	root, err := x.related("")
	if err != nil {
		return nil, err
	}
	parts, err := x.related(root["officeDocument"])
	if err != nil {
		return nil, err
	}
	type setting struct {
		Name     string `xml:"name,attr"`
		ID       string `xml:"id,attr"`
		From1904 bool   `xml:"date1904,attr"`
		Stale    bool   `xml:"fullCalcOnLoad,attr"`
		Mode     string `xml:"calcMode,attr"`
		OnSave   *bool  `xml:"calcOnSave,attr"`
		Finished *bool  `xml:"calcCompleted,attr"`
	}
	err = each(x, root["officeDocument"], func(name string, s *setting) {
		x.from1904, x.stale = x.from1904 || s.From1904, x.stale || s.Stale
		x.behind = x.behind || s.Mode == "manual" && s.OnSave != nil && !*s.OnSave || s.Finished != nil && !*s.Finished
		if name == "sheet" {
			x.names, x.sheets[s.Name] = append(x.names, s.Name), parts["#"+s.ID]
		}
	}, "sheet", "workbookPr", "calcPr")
	if part, ok := parts["sharedStrings"]; ok && err == nil {
		err = each(x, part, func(_ string, t *richText) { x.strings = append(x.strings, t.String()) }, "si")
	}
	if part, ok := parts["styles"]; ok && err == nil {
		err = x.readStyles(part)
	}
	return x, err
}

func (x *xlsx) readStyles(part string) error {
	type format struct {
		ID   int    `xml:"numFmtId,attr"`
		Code string `xml:"formatCode,attr"`
	}
	codes := map[int]string{}
	return each(x, part, func(_ string, list *struct {
		Custom []format `xml:"numFmt"`
		Styles []format `xml:"xf"`
	},
	) {
		for _, f := range list.Custom {
			codes[f.ID] = f.Code
		}
		for _, f := range list.Styles {
			x.styles = append(x.styles, showing(f.ID, codes[f.ID]))
		}
	}, "numFmts", "cellXfs")
}

var (
	// literalInFormat matches what a number format shows as it is, and its colours, conditions and locales.
	literalInFormat = regexp.MustCompile(`"[^"]*"|[\\_*].|\[[^\]]*\]|(?i:general)`)
	elapsedInFormat = regexp.MustCompile(`(?i)\[(h+|m+|s+)\]`)
	// digitFirst matches the format of a number, after which letters are its unit.
	digitFirst = regexp.MustCompile(`^\PL*[0#?]`)
)

// showing reads a number format's code, or else its ID among the built-in ones of part 1, 18.8.30.
func showing(id int, code string) shownAs {
	switch letters := strings.ToLower(literalInFormat.ReplaceAllString(code, "")); {
	case elapsedInFormat.MatchString(code), digitFirst.MatchString(letters):
	case strings.ContainsAny(letters, "yd"):
		return asDate
	case strings.ContainsAny(letters, "hs"):
		return asClock
	case code != "", id == 46:
	case id >= 18 && id <= 21, id >= 32 && id <= 35, id == 45, id == 47:
		return asClock
	case id >= 14 && id <= 22, id >= 27 && id <= 36, id >= 50 && id <= 58:
		return asDate
	}
	return asNumber
}
