package importer

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/tools/importer/ask"
	"github.com/shardline/shardline/internal/tools/importer/loader"
	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// mostQuestions bounds how often a file is checked again.
const mostQuestions = 32

// allQuestions takes the error that has stopped an import. While that has a draft of its answer, it checks the file again with
// that draft and no cluster, so that the user hears of every doubt at once.
func (f File) allQuestions(ctx context.Context, source *reader.Source, err error) error {
	all := new(ask.Questions)
	for err != nil && ctx.Err() == nil {
		question, drafted := errors.AsType[*ask.Question](err)
		if drafted && slices.Contains(all.Drafts, question.Draft) { // it did not help
			all.Drafts = all.Drafts[:len(all.Doubts)-1]
			break
		}
		all.Doubts = append(all.Doubts, err)
		if !drafted || len(all.Drafts) == mostQuestions || !f.assume(question.Draft) {
			break
		}
		all.Drafts = append(all.Drafts, question.Draft)
		err = f.load(ctx, &loader.Job{Report: new(loader.Report)}, source)
	}
	switch {
	case len(all.Doubts) == 0:
		return err
	case len(all.Drafts) == 0:
		return all.Doubts[0]
	}
	return all
}

// assume does what a flag does. It reports false if the flag cannot be added to those that are stated.
func (f *File) assume(flag ask.Flag) bool {
	value := flag.Value
	switch flag.Name {
	case "--label":
		name, value, _ := strings.Cut(value, "=")
		return f.assumeLabel(name, value)
	case "--measurement":
		return f.assumeLabel("_measurement", value)
	case "--cut-times":
		return fill(&f.CutTimes, true)
	}
	if f.Mapping != nil {
		return false
	}
	switch flag.Name {
	case "--default-policy":
		return add(&f.DefaultPolicies, value)
	case "--tag-column":
		return add(&f.TagColumns, value)
	case "--skip-column":
		return add(&f.SkipColumns, value)
	case "--value-column":
		return add(&f.ValueColumns, value)
	case "--name-column":
		return fill(&f.NameColumn, value)
	case "--skip-tag-check":
		return fill(&f.SkipTagCheck, true)
	case "--empty-tag":
		return fill(&f.EmptyTag, mapping.EmptyTag(value))
	case "--timezone":
		zone, err := parse.Zone(value)
		return err == nil && fill(&f.Zone, zone)
	case "--day-first":
		return fill(&f.DateOrder, mapping.DayFirst)
	case "--month-first":
		return fill(&f.DateOrder, mapping.MonthFirst)
	case "--repeated-hour":
		return fill(&f.RepeatedHour, mapping.RepeatedHour(value))
	case "--time-column":
		return len(f.TimeColumns) == 0 && add(&f.TimeColumns, value)
	case "--decimal-hours":
		return fill(&f.DecimalHours, true)
	case "--sheet":
		return fill(&f.Sheet, value)
	case "--span-start":
		return fill(&f.SpanStart, true)
	case "--epoch":
		return fill(&f.Epoch, value)
	case "--decimal":
		return fill(&f.Decimal, mapping.Decimal(value))
	case "--ragged-rows":
		return fill(&f.RaggedRows, true)
	case "--encoding":
		return fill(&f.Encoding, value)
	case "--escape":
		return fill(&f.Escape, reader.Escape(value))
	case "--no-headings":
		return f.HeadingLine == 0 && fill(&f.NoHeadings, true)
	case "--heading-line":
		return !f.NoHeadings && f.HeadingLine == 0 && f.SetHeadingLines(value) == nil
	}
	return false
}

// SetHeadingLines reads the argument of --heading-line, which is one line or two.
func (f *File) SetHeadingLines(lines string) error {
	first, second, two := strings.Cut(lines, ",")
	upper, errUpper := strconv.ParseUint(first, 10, 16)
	lower, errLower := strconv.ParseUint(cmp.Or(second, "0"), 10, 16)
	if errUpper != nil || errLower != nil || two && (upper == 0 || lower <= upper) {
		return errors.New("--heading-line takes a line's number, or two in order, such as 1,2")
	}
	f.HeadingLine, f.JoinedLine = int(upper), int(lower)
	return nil
}

func (f *File) assumeLabel(name, value string) bool {
	if f.Labels[name] != "" {
		return false
	}
	labels := map[string]string{}
	maps.Copy(labels, f.Labels)
	labels[name] = value
	f.Labels = labels
	return true
}

// fill sets an option unless it is set.
func fill[T comparable](option *T, value T) bool {
	var unset T
	if *option != unset {
		return false
	}
	*option = value
	return true
}

func add(list *[]string, value string) bool {
	*list = append(slices.Clip(*list), value)
	return true
}
