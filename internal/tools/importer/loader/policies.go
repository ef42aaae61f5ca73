package loader

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/tools/importer/ask"
	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// A sender that names no retention policy writes to InfluxDB's default one, and here to series without the label _rp. So the history of
// the default policy must go to those series too. A dump names every policy, and does not say which is the default.

// With these comments, influx_inspect's exports name the database and retention policy of the lines below.
const (
	contextDatabase = "# CONTEXT-DATABASE:"
	contextPolicy   = "# CONTEXT-RETENTION-POLICY:"
)

// formerAutogen is the policy under which the points of autogen stay apart, where that is not the default.
const formerAutogen = "former_autogen"

// lineContext is where the lines of a file come from.
type lineContext struct{ database, policy string }

// after returns the context for what follows a line.
func (c lineContext) after(line []byte) lineContext {
	if name, ok := bytes.CutPrefix(line, []byte(contextDatabase)); ok {
		return lineContext{database: string(bytes.TrimSpace(name))}
	}
	if name, ok := bytes.CutPrefix(line, []byte(contextPolicy)); ok {
		c.policy = string(bytes.TrimSpace(name))
	}
	return c
}

var (
	// plainDatabase matches the whole of a statement that leaves autogen the default, and setsDefault any that may not.
	plainDatabase = regexp.MustCompile(`(?i)^create database "?([^"\s;]+)"?;?$`)
	setsDefault   = regexp.MustCompile(`(?i)\b(with|default)\b`)
)

// dump is what a file says of its databases.
type dump struct {
	where       lineContext
	contexts    []lineContext // that have points
	listed      bool          // where is among those
	plain       []string      // the databases that it creates with no policy
	setsDefault bool
}

func (d *dump) observe(l reader.Line) {
	if next := d.where.after(l.Text); next != d.where {
		d.where, d.listed = next, slices.Contains(d.contexts, next)
	}
	switch {
	case l.Statement:
		if match := plainDatabase.FindSubmatch(l.Text); match != nil {
			d.plain = append(d.plain, string(match[1]))
		}
		d.setsDefault = d.setsDefault || setsDefault.Match(l.Text)
	case l.IsData() && !d.listed:
		d.contexts, d.listed = append(d.contexts, d.where), true
	}
}

// bucketsOf returns each context as a write names it. The user's database replaces the file's, but policies stay apart.
func (j *Job) bucketsOf(file *dump, stated LineOptions) (map[lineContext]string, error) {
	contexts, policies := file.contexts, map[string][]string{} // by database
	for _, c := range contexts {
		if c.policy != "" {
			policies[c.database] = append(policies[c.database], c.policy)
		}
	}
	for _, name := range stated.DefaultPolicies {
		inFile := slices.ContainsFunc(contexts, func(c lineContext) bool { return c.policy == name })
		if !inFile && name != series.DefaultPolicy && !strings.Contains(name, "/") {
			return nil, fmt.Errorf("the file has no points in the retention policy %q: correct --default-policy, "+
				"or give it as DATABASE/%[1]s if the file is a part of a dump", name)
		}
	}
	buckets := map[lineContext]string{}
	for _, c := range contexts {
		policy, err := file.storedPolicy(c, policies[c.database], stated)
		if err != nil {
			return nil, err
		}
		database := cmp.Or(stated.Database, c.database)
		d, err := series.ParseDatabase(database, policy)
		switch {
		case err != nil:
			return nil, fmt.Errorf("the database %q with the retention policy %q: %w", database, c.policy, err)
		case d.Name == "" && d.Policy != "":
			return nil, fmt.Errorf("the retention policy %q has no database: pass --db", d.Policy)
		case d.Policy != "" && c.policy != "":
			j.Report.note("the points of %s/%s get the label _rp=%q, as that is not the default policy", c.database, c.policy, d.Policy)
		}
		buckets[c] = d.Bucket()
	}
	return buckets, nil
}

// storedPolicy returns the policy under which the points of a context are stored. all are those of its database in the file.
func (d *dump) storedPolicy(c lineContext, all []string, stated LineOptions) (string, error) {
	var named, bare []string
	for _, flag := range stated.DefaultPolicies {
		if policy, ok := strings.CutPrefix(flag, c.database+"/"); ok {
			named = append(named, policy)
		} else if slices.Contains(all, flag) || flag == series.DefaultPolicy {
			bare = append(bare, flag)
		}
	}
	defaults := named
	if defaults == nil {
		defaults = bare
		merged := slices.DeleteFunc(slices.Clone(all), func(policy string) bool { return !slices.Contains(bare, policy) })
		if len(merged) > 1 && slices.ContainsFunc(d.contexts, func(other lineContext) bool { return other.database != c.database }) {
			return "", fmt.Errorf("--default-policy fits %.300s in the database %q, though some may be meant for another: "+
				"give it as DATABASE/POLICY", parse.QuoteAll(merged), c.database)
		}
	}
	other := slices.IndexFunc(all, func(policy string) bool { return policy != series.DefaultPolicy })
	switch {
	case c.policy == "", strings.Contains(stated.Database, "/"), defaults == nil && (other < 0 || slices.Contains(d.plain, c.database) && !d.setsDefault):
		return c.policy, nil
	case defaults == nil:
		draft := all[other]
		if slices.Contains(all, series.DefaultPolicy) {
			draft = series.DefaultPolicy
		}
		return "", ask.For("--default-policy", c.database+"/"+draft, fmt.Errorf("the database %q has points in the retention policies %.300s, "+
			"and a dump does not say which is the default, whose history belongs with the live points: pass --default-policy with the one that "+
			"SHOW RETENTION POLICIES marks so, or with autogen if your senders name their policy", c.database, parse.QuoteAll(all)))
	case slices.Contains(defaults, c.policy):
		return series.DefaultPolicy, nil
	case c.policy == series.DefaultPolicy:
		return formerAutogen, nil
	}
	return c.policy, nil
}
