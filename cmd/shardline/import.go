package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"reflect"
	"time"
	"unicode/utf8"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/tools/importer"
	"github.com/shardline/shardline/internal/tools/importer/guess"
	"github.com/shardline/shardline/internal/tools/importer/loader"
	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/reader"
	"github.com/shardline/shardline/internal/tools/render"
)

type importCommand struct {
	Files []string `arg:"" name:"file" help:"CSV, TSV, Excel, line protocol, Parquet or an export, plain or compressed. A dash is standard input."`
	connectFlags
	DryRun       bool   `help:"Check the file and say what would be stored, without a cluster."`
	Replace      bool   `env:"-" help:"Put each series in place of the stored points from its first time in the file to its last. It needs the admin token."`
	Yes          bool   `env:"-" help:"With --replace: go ahead. Without this the stored points are only counted."`
	AcrossGaps   bool   `env:"-" help:"With --replace: also delete the stored points up to a time that lies far from the others, which could be a slip."`
	CutTimes     bool   `env:"-" help:"With --replace: the file's times were cut to microseconds, so also replace the rest of each series' last one."`
	Mapping      string `type:"existingfile" env:"-" placeholder:"FILE" help:"Read the files as this mapping says, and guess nothing."`
	PrintMapping bool   `env:"-" help:"Check one file without a cluster, and print its mapping as JSON, to edit and pass to --mapping."`
	Format       string `enum:",csv,xlsx,line-protocol,parquet,arrow" default:"" env:"-" help:"csv, xlsx, line-protocol, parquet or arrow (default: from the content)."`

	TagColumn    []string          `group:"Series" sep:"none" placeholder:"NAME" help:"A column that says which device a row is of. It becomes a label. Repeatable."`
	SkipColumn   []string          `group:"Series" sep:"none" placeholder:"NAME" help:"A column to leave out. Repeatable."`
	ValueColumn  []string          `group:"Series" sep:"none" placeholder:"NAME" help:"A column of readings that looks like a device's number, or like a part of the time, such as min. Repeatable."`
	NameColumn   string            `group:"Series" placeholder:"NAME" help:"A column that names the series of each row's one value."`
	EmptyTag     string            `group:"Series" enum:",above,none" default:"" placeholder:"MEANING" help:"What an empty tag means: the name above it, or none."`
	Marks        string            `group:"Series" enum:",text,empty" default:"" placeholder:"MEANING" help:"What cells such as None are in a series that has nothing else: text, or empty."`
	SkipTagCheck bool              `group:"Series" help:"Go on although a column seems to name devices and is not a tag."`
	Measurement  string            `group:"Series" placeholder:"NAME" help:"The label _measurement (default: the file's name less its extension)."`
	Label        map[string]string `group:"Series" mapsep:"none" placeholder:"NAME=VALUE" help:"A label for every series. Repeatable."`
	DB           string            `group:"Series" name:"db" placeholder:"NAME" help:"The label _db, which is Grafana's database. NAME/POLICY adds _rp."`

	DefaultPolicy []string `group:"Series" sep:"none" placeholder:"[DB/]POLICY" help:"The retention policy of a dump that senders write to without naming it. It gets no _rp. Repeatable."`

	TimeColumn   []string `group:"Times" sep:"none" placeholder:"NAME" help:"The column of times (default: the one that holds them). Repeat it for a time in parts, largest first."`
	Timezone     zoneFlag `group:"Times" placeholder:"ZONE" help:"The zone of times that name none, such as Europe/Berlin or +01:00 (default: UTC)."`
	DayFirst     bool     `group:"Times" xor:"order" help:"01/02/2024 is in February."`
	MonthFirst   bool     `group:"Times" xor:"order" help:"01/02/2024 is in January."`
	RepeatedHour string   `group:"Times" enum:",first,second,in-order" default:"" help:"Which pass of the hour repeated at the end of summer time a row is in: in-order, first or second."`
	SpanStart    bool     `group:"Times" help:"Store a row whose time is a span, such as 08:00-09:00, at its start."`
	DecimalHours bool     `group:"Times" help:"A time of day such as 13.50 is half past one."`
	Epoch        string   `group:"Times" enum:",s,ms,us,ns,excel" default:"" placeholder:"UNIT" help:"The unit of numeric times: s, ms, us, ns or excel."`
	TimeFormat   string   `group:"Times" placeholder:"LAYOUT" help:"How the file would write 2006-01-02 15:04:05, such as '06/01/02 15h04'."`

	Sheet       string `group:"Text" placeholder:"NAME" help:"The sheet of a workbook (default: the only one with numbers)."`
	Delimiter   string `group:"Text" placeholder:"CHAR" help:"What separates cells: one character, or tab."`
	Decimal     string `group:"Text" enum:",point,comma" default:"" placeholder:"MARK" help:"The decimal mark: point or comma."`
	HeadingLine string `group:"Text" xor:"headings" placeholder:"N[,M]" help:"The line that holds the headings, or two lines to join."`
	NoHeadings  bool   `group:"Text" xor:"headings" help:"No line holds headings."`
	RaggedRows  bool   `group:"Text" help:"A row of another width only has fewer or more empty cells at its end."`
	Escape      string `group:"Text" enum:",backslash,none" default:"" placeholder:"HOW" help:"What escapes a quote inside quotes, besides another: backslash or none."`
	Encoding    string `group:"Text" placeholder:"NAME" help:"Such as windows-1252 (default: UTF-8, or what a byte-order mark says)."`
}

func (*importCommand) Help() string {
	return `Each column of numbers or words becomes a series named by its heading. The whole file is checked before anything is stored, and
if it can be read in two ways the import stops, lists its doubts and prints a command that settles them. The exit status is 0 only if every number and text is
now stored. Running it again, also after an interruption, is safe.

Examples:

  shardline import scada.csv
  shardline import farm.csv.gz --tag-column StationId --timezone Europe/London --day-first
  shardline import corrected.parquet --replace --yes
  shardline import may.csv --print-mapping > logger.json; shardline import *.csv --mapping logger.json
  shardline import backup.arrows.zst --url http://10.0.0.1:8400 --url http://10.0.0.2:8400`
}

func (c *importCommand) options() (guess.Options, error) {
	opts := guess.Options{
		Format: reader.Format(c.Format), NameColumn: c.NameColumn, Marks: mapping.Marks(c.Marks),
		Sheet: c.Sheet, Encoding: c.Encoding, Escape: reader.Escape(c.Escape), Decimal: mapping.Decimal(c.Decimal),
		TimeColumns: c.TimeColumn, TagColumns: c.TagColumn, SkipColumns: c.SkipColumn, SkipTagCheck: c.SkipTagCheck,
		Zone: c.Timezone.zone, RepeatedHour: mapping.RepeatedHour(c.RepeatedHour), SpanStart: c.SpanStart, Epoch: c.Epoch, TimeLayout: c.TimeFormat,
		ValueColumns: c.ValueColumn, EmptyTag: mapping.EmptyTag(c.EmptyTag), DecimalHours: c.DecimalHours, NoHeadings: c.NoHeadings, RaggedRows: c.RaggedRows,
	}
	if c.DayFirst {
		opts.DateOrder = mapping.DayFirst
	} else if c.MonthFirst {
		opts.DateOrder = mapping.MonthFirst
	}
	switch first, size := utf8.DecodeRuneInString(c.Delimiter); {
	case c.Delimiter == "":
	case c.Delimiter == "tab" || c.Delimiter == `\t`:
		opts.Delimiter = '\t'
	case size == len(c.Delimiter) && first != '"':
		opts.Delimiter = first
	default:
		return opts, fmt.Errorf("--delimiter %q is not one character, or the word tab", c.Delimiter)
	}
	return opts, nil
}

// stated returns all that the flags say about each file.
func (c *importCommand) stated() (f importer.File, err error) {
	f = importer.File{Stdin: os.Stdin, Database: c.DB, Replace: c.Replace, Confirmed: c.Yes, AcrossGaps: c.AcrossGaps, CutTimes: c.CutTimes}
	f.DefaultPolicies = c.DefaultPolicy
	if c.Yes && !c.Replace {
		return f, errors.New("--yes confirms --replace, which is missing")
	} else if c.AcrossGaps && !c.Replace {
		return f, errors.New("--across-gaps applies to --replace, which is missing")
	} else if c.CutTimes && !c.Replace {
		return f, errors.New("--cut-times applies to --replace, which is missing")
	}
	if f.Options, err = c.options(); err != nil {
		return f, err
	}
	if err := f.SetHeadingLines(cmp.Or(c.HeadingLine, "0")); err != nil {
		return f, err
	}
	if c.Mapping != "" && !reflect.ValueOf(f.Options).IsZero() {
		return f, errors.New("a mapping says how the file is read, so only --measurement, --label and --db may add to it: edit the mapping instead")
	}
	f.Labels = map[string]string{}
	maps.Copy(f.Labels, c.Label)
	if c.Measurement != "" {
		f.Labels["_measurement"] = c.Measurement
	}
	if c.Mapping == "" {
		return f, nil
	}
	text, err := os.ReadFile(c.Mapping)
	if err == nil {
		f.Mapping, err = mapping.Read(text)
	}
	if err != nil {
		return f, fmt.Errorf("--mapping %s: %w", c.Mapping, err)
	}
	return f, nil
}

// printMapping prints even a draft that leaves something unsettled, as that is when it helps most.
func (c *importCommand) printMapping(ctx context.Context, f importer.File) error {
	if len(c.Files) > 1 {
		return errors.New("--print-mapping takes one file")
	}
	f.Path = c.Files[0]
	report, err := importer.Run(ctx, nil, f)
	if report.Mapping != nil {
		fmt.Print(report.Mapping)
	} else if err == nil {
		err = errors.New("it is no table, and needs no mapping")
	}
	if err != nil {
		return fmt.Errorf("%s: %w", f.Path, err)
	}
	return nil
}

func (c *importCommand) Run(ctx context.Context, cli *kong.Context) error {
	file, err := c.stated()
	if err != nil {
		return err
	} else if c.PrintMapping {
		return c.withCommand(cli, c.Files[0], c.printMapping(ctx, file))
	}
	var cluster *client.Client
	if admin := os.Getenv("SHARDLINE_ADMIN_TOKEN"); c.Replace && admin != "" && c.Token == cmp.Or(os.Getenv("SHARDLINE_WRITE_TOKEN"), os.Getenv("SHARDLINE_READ_TOKEN")) {
		c.Token = admin
	}
	if !c.DryRun {
		cluster, err = c.dialChecked(ctx)
		if err != nil {
			return explain(err)
		}
		defer cluster.Close()
	}
	var failures []error
	for _, path := range c.Files {
		if err := c.importFile(ctx, cluster, path, file); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", path, c.withCommand(cli, path, err)))
			if _, refused := errors.AsType[*client.Error](err); refused || ctx.Err() != nil {
				break
			}
		}
	}
	if c.onlyCounts() && failures == nil {
		return errNotConfirmed
	}
	return errors.Join(failures...)
}

func (c *importCommand) onlyCounts() bool {
	return c.Replace && !c.Yes && !c.DryRun
}

func (c *importCommand) importFile(ctx context.Context, cluster *client.Client, path string, f importer.File) error {
	var bar transferBar
	f.Path, f.Progress, f.Namesake = path, bar.show, reader.Namesake(path, c.Files)
	began := time.Now()
	report, err := importer.Run(ctx, cluster, f)
	bar.clear()
	switch {
	case err != nil && !report.Sent:
		return fmt.Errorf("%w (nothing was stored)", explain(err))
	case c.Replace && errors.Is(err, client.Conflict):
		return fmt.Errorf("%w\nLook at what those spans hold now, before you replace them again", explain(err))
	case err != nil:
		return fmt.Errorf("%w\nPart of the file may be stored. Run the same command again to finish it", explain(err))
	case c.Replace && report.Refused > 0:
		return c.listRefused(report)
	}
	c.summarize(os.Stdout, path, report, time.Since(began))
	if report.TooOld > 0 {
		return fmt.Errorf("%s refused as older than retention; the rest is stored", quantity(report.TooOld, "value"))
	}
	return c.listRefused(report)
}

func (c *importCommand) listRefused(report *loader.Report) error {
	if report.Refused == 0 {
		return nil
	}
	for _, p := range report.Problems {
		fmt.Fprintf(os.Stderr, "%s %d: %s\n", report.Unit, p.Line, render.Plain(p.Text))
	}
	if report.Conflicts > 0 && !c.Replace {
		fmt.Fprintln(os.Stderr, "A timestamp keeps its first value. To correct stored points, import with --replace, or first remove them with `shardline admin delete`.")
	}
	if report.Conflicts > 0 && (report.Format == reader.Delimited || report.Format == reader.Workbook) {
		fmt.Fprintln(os.Stderr, "If times repeat because the file holds several devices, see --tag-column;\n"+
			"if they repeat because summer time ended, see --timezone and --repeated-hour.")
	}
	if c.DryRun {
		return fmt.Errorf("%s cannot be stored", quantity(report.Refused, "value"))
	} else if c.Replace {
		return fmt.Errorf("%s cannot be stored (%d listed above), so nothing was replaced", quantity(report.Refused, "value"), len(report.Problems))
	}
	return fmt.Errorf("%s refused (%d listed above); the rest is stored", quantity(report.Refused, "value"), len(report.Problems))
}

func (c *importCommand) summarize(out io.Writer, path string, r *loader.Report, took time.Duration) {
	what := quantity(r.Rows, "line")
	if r.Format != reader.LineProtocol || c.Replace {
		what = fmt.Sprintf("%s in %s series", quantity(r.Points, "point"), humanize.Comma(int64(r.Series)))
	}
	switch {
	case c.DryRun:
		fmt.Fprintf(out, "%s: would store %s\n", path, what)
	case c.onlyCounts():
		fmt.Fprintf(out, "%s: would delete %s, and store %s\n", path, describeLoss(r.OldSeries, r.OldPoints)+andSpared(r.OldSpared), what)
	case c.Replace:
		fmt.Fprintf(out, "%s: replaced the stored points with %s in %v\n", path, what, took.Round(time.Millisecond))
	default:
		fmt.Fprintf(out, "%s: imported %s in %v\n", path, what, took.Round(time.Millisecond))
	}
	if r.Series > 0 {
		fmt.Fprintf(out, "  from %s to %s\n", client.At(time.Unix(0, r.First)), client.At(time.Unix(0, r.Last)))
	}
	if r.Replays > 0 {
		fmt.Fprintf(out, "  already stored: %s\n", quantity(r.Replays, "point"))
	}
	for _, note := range r.Notes {
		fmt.Fprintf(out, "  %s\n", render.Plain(note))
	}
}
