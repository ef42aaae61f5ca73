// Package importer loads files into a cluster.
//
// A write never changes a stored point, so a wrong guess about a file would be hard to undo. Package reader decodes a file, guess drafts
// its mapping unless the user gives one, and loader holds every row against that mapping before it sends any.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/tools/importer/ask"
	"github.com/shardline/shardline/internal/tools/importer/guess"
	"github.com/shardline/shardline/internal/tools/importer/loader"
	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// File is one to import, and what is stated about it.
type File struct {
	Path  string // "-" means Stdin
	Stdin io.Reader
	guess.Options
	// Mapping, if set, has passed its Check and takes the place of all Options but Labels.
	Mapping  *mapping.Mapping
	Database string // DB or DB/POLICY, for tables and line protocol
	// DefaultPolicies are the retention policies of a dump, each POLICY or DB/POLICY, that senders write to without naming them.
	DefaultPolicies []string
	Namesake        string // another file of the same command that gives the same _measurement

	// Replace puts each series in place of the stored points from its first time to its last. Unless Confirmed, it only counts those.
	// Only with AcrossGaps does it erase points up to a time that lies far from the others.
	// With CutTimes, its last time stands for that whole microsecond.
	Replace, Confirmed, AcrossGaps, CutTimes bool

	// Progress, if set, is told how many of the file's bytes each reading has passed.
	Progress func(phase string, done, total int64)

	requestSize int // tests lower it
}

// Run imports a file, or only checks it if c is nil. Running it again is safe.
//
// Cells that cannot be stored are no error: they are the Report's Refused. The Report is never nil.
// Where flags would settle the doubts about a file, the error is *ask.Questions.
func Run(ctx context.Context, c *client.Client, f File) (*loader.Report, error) {
	job := &loader.Job{Client: c, Report: &loader.Report{Unit: "line"}, RequestSize: f.requestSize}
	source, err := reader.Open(ctx, f.Path, f.Stdin, f.Progress)
	if err != nil {
		return job.Report, err
	}
	defer source.Close()
	if f.Replace {
		how := loader.Replacement{Confirmed: f.Confirmed, AcrossGaps: f.AcrossGaps, CutTimes: f.CutTimes}
		err = job.Replace(ctx, how, func() error { return f.load(ctx, job, source) }, f.Progress)
	} else {
		err = f.load(ctx, job, source)
	}
	if err != nil && !job.Report.Sent {
		err = f.allQuestions(ctx, source, err)
	}
	return job.Report, err
}

func (f *File) load(ctx context.Context, job *loader.Job, source *reader.Source) error {
	how, err := f.settings(source)
	job.Report.Format = how.Format
	switch {
	case err != nil:
		return err
	case how.Format != reader.LineProtocol && len(f.DefaultPolicies) > 0:
		return errors.New("--default-policy applies only to line protocol")
	case how.Format != reader.Arrow && how.Format != reader.LineProtocol:
		return f.loadTable(ctx, job, source, how)
	case len(f.Labels)+len(f.TimeColumns)+len(f.TagColumns)+len(f.SkipColumns)+len(f.ValueColumns)+len(f.NameColumn) > 0 || f.Zone != nil:
		return guess.ErrOwnSeries
	case how.Format == reader.LineProtocol:
		return job.Lines(ctx, source, loader.LineOptions{Encoding: f.Encoding, Epoch: f.Epoch, Database: f.Database, DefaultPolicies: f.DefaultPolicies})
	case f.Database != "":
		return errOwnDatabase
	}
	return job.Arrow(ctx, source)
}

var errOwnDatabase = errors.New("an export carries its own labels, so --db does not apply")

// settings returns how the file is decoded.
func (f *File) settings(source *reader.Source) (how reader.Settings, err error) {
	how = reader.Settings{Format: f.Format, Sheet: f.Sheet, Encoding: f.Encoding, Escape: f.Escape}
	if f.Mapping != nil {
		how = f.Mapping.Settings
	}
	if how.Format == "" || f.Mapping != nil {
		found, err := source.Format(how.Encoding)
		if how.Format = cmp.Or(how.Format, found); err != nil {
			return how, err
		} else if found != how.Format && found != reader.LineProtocol { // which is text too
			return how, fmt.Errorf("the mapping is for %s, and this file is %s", how.Format, found)
		}
	}
	if how.Sheet != "" && how.Format != reader.Workbook {
		return how, errors.New("this is not an Excel workbook, so --sheet does not apply")
	}
	if how.Format == reader.Delimited && how.Delimiter == "" {
		head, err := source.Head(how.Encoding)
		how.Delimiter = string(cmp.Or(f.Delimiter, guess.Delimiter(head, &f.Options)))
		return how, err
	}
	return how, nil
}

func (f *File) loadTable(ctx context.Context, job *loader.Job, source *reader.Source, how reader.Settings) error {
	m, skipped := f.Mapping, f.SkipColumns
	if m != nil {
		for _, c := range m.With(mapping.Skip) {
			skipped = append(skipped, m.Columns[c].Heading)
		}
	}
	table, err := source.Table(how, skipped)
	if err != nil {
		return err
	}
	job.Report.Unit, job.Report.Mapping = table.Unit, m
	var draft guess.Draft
	if m == nil {
		draft, err = guess.Table(table, how, &f.Options)
		m, job.Report.Mapping, job.Report.Notes = draft.Mapping, draft.Mapping, draft.Notes
		if lines := slices.Collect(maps.Values(table.Uncalculated)); err != nil && lines != nil {
			return fmt.Errorf("%w; also, row %d %s", err, slices.Max(lines), loader.NeverCalculated)
		} else if err != nil {
			return err
		}
	}
	if table.Export && f.Database != "" && m.NamesSeries() {
		return errOwnDatabase
	}
	labels, err := f.labels(m, source.Stem)
	if err != nil {
		return err
	}
	if err := checkHistory(ctx, job.Client, draft, labels); err != nil {
		return err
	}
	return job.Table(ctx, table, m, labels)
}

// labels returns those that all the series of a table share. The file's name is their _measurement, unless the file names its series.
func (f *File) labels(m *mapping.Mapping, stem string) (map[string]string, error) {
	const measurement = "_measurement"
	database, err := series.ParseDatabase(f.Database, "")
	if err != nil {
		return nil, fmt.Errorf("--db: %w", err)
	}
	labels := map[string]string{series.DatabaseLabel: database.Name, series.PolicyLabel: database.Policy}
	maps.Copy(labels, m.Labels)
	maps.Copy(labels, f.Labels)
	if err := f.checkFolders(m, labels); err != nil {
		return nil, err
	}
	switch {
	case labels[measurement] != "", m.NamesSeries():
	case hasLabel(m, measurement):
	case stem == "":
		return nil, errors.New("the input has no file name to serve as _measurement: pass --measurement NAME")
	case f.Namesake != "":
		draft := filepath.Join(filepath.Dir(f.Path), stem)
		return nil, ask.For("--measurement", draft, fmt.Errorf("%s has the same name, so both files would go to the same series: import each with its own --measurement or --label, "+
			"or pass --measurement %q if they are of one device", f.Namesake, stem))
	default:
		labels[measurement] = stem
	}
	raw := make([]series.RawLabel, 0, len(labels))
	for name, value := range labels {
		if err := cmp.Or(parse.CheckText(name), parse.CheckText(value)); err != nil {
			return nil, err
		}
		raw = append(raw, series.RawLabel{Name: []byte(name), Value: []byte(value)})
	}
	_, err = series.AppendDevice(nil, raw)
	return labels, err
}

func hasLabel(m *mapping.Mapping, name string) bool {
	return slices.ContainsFunc(m.With(mapping.Label), func(c int) bool { return m.NameOf(c) == name })
}

// periods are what a table may be partitioned by without parting its devices.
var periods = []string{"year", "quarter", "month", "week", "day", "date", "dt", "hour"}

var (
	// partition matches a folder that partitioning may have made: a name and a value.
	partition = regexp.MustCompile(`(?s)^([^=]+)=(.*)$`)
	// mountedShare matches the whole name under which GNOME mounts a server's files.
	mountedShare = regexp.MustCompile(`^(smb-share|afp-volume|s?ftp|dav|nfs):(server|host)=[^,=]+(,(share|volume|user|domain|port|ssl|prefix)=[^,=]+)*$`)
)

// checkFolders fails if a label of a table's series may be in a folder's name, as partitioning leaves it. A selector has all its labels.
func (f *File) checkFolders(m *mapping.Mapping, labels map[string]string) error {
	if m.With(mapping.Series) != nil || m.SkipTagCheck || f.Path == "-" {
		return nil
	}
	skip := "pass --skip-tag-check"
	if f.Mapping != nil {
		skip = `put "skip_tag_check": true in the mapping`
	}
	path, err := filepath.Abs(f.Path)
	for dir := filepath.Dir(path); dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		match := partition.FindStringSubmatch(filepath.Base(dir))
		if match == nil || mountedShare.MatchString(match[0]) {
			continue
		}
		folder, name, rawValue, value := match[0], unescaped(match[1]), match[2], unescaped(match[2])
		switch stated := labels[name]; {
		case stated != "" && stated != value && stated != rawValue:
			return fmt.Errorf("the file lies in the folder %q, but its %q would be %q: import each folder with its own --label, "+
				"or %s if that is meant", folder, name, stated, skip)
		case stated != "", hasLabel(m, name), !m.NamesSeries() && slices.Contains(periods, strings.ToLower(name)):
		default:
			return ask.For("--label", name+"="+value, fmt.Errorf("the folder %q may hold a label that partitioning took out of the file: pass --label %q, or %s if it is none",
				folder, name+"="+value, skip))
		}
	}
	return err
}

// unescaped undoes the escapes, such as %20, in a part of a folder's name, if it is escaped so.
func unescaped(part string) string {
	if plain, err := url.PathUnescape(part); err == nil {
		return plain
	}
	return part
}

// ParseZone reads the argument of --timezone.
func ParseZone(name string) (*time.Location, error) { return parse.Zone(name) }
