package e2e

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

// manualPage is a file of the release archive. Only Markdown has anchors and links.
type manualPage struct {
	anchors []string
	links   []string // from the archive's root
}

// The archive is a part of the repository, so a link that holds there holds in both.
func TestLinksHoldInTheReleaseArchive(t *testing.T) {
	pages := releasedPages(t)
	for name, page := range pages {
		for _, link := range page.links {
			file, anchor, anchored := strings.Cut(link, "#")
			target, released := pages[file]
			if !released {
				t.Errorf("%s links to %s, which is not in the release archive", name, file)
			} else if anchored && !slices.Contains(target.anchors, anchor) {
				t.Errorf("%s links to %s, which is no heading", name, link)
			}
		}
	}
}

func TestIndexesListEveryPage(t *testing.T) {
	pages := releasedPages(t)
	for dir, index := range map[string]string{
		"docs": "docs/README.md", "docs/manual": "docs/README.md", "docs/reference": "docs/README.md",
		"docs/internals": "docs/internals/README.md", "journal": "journal/README.md", "journal/runs": "journal/README.md",
	} {
		for name := range pages {
			if path.Dir(name) == dir && path.Ext(name) == ".md" && name != index && !slices.Contains(pages[index].links, name) {
				t.Errorf("%s does not list %s", index, name)
			}
		}
	}
}

func releasedPages(t *testing.T) map[string]manualPage {
	root := os.DirFS("../..")
	pages := map[string]manualPage{}
	for _, top := range strings.Fields(string(must(fs.ReadFile(root, "scripts/release-files")))) {
		err := fs.WalkDir(root, top, func(name string, _ fs.DirEntry, err error) error {
			pages[name] = manualPage{}
			if path.Ext(name) == ".md" {
				pages[name] = parseManualPage(name, must(fs.ReadFile(root, name)))
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return pages
}

func parseManualPage(name string, source []byte) manualPage {
	var page manualPage
	link := func(to string) {
		switch {
		case strings.Contains(to, "://"):
		case strings.HasPrefix(to, "#"):
			page.links = append(page.links, name+to)
		default:
			page.links = append(page.links, path.Join(path.Dir(name), to))
		}
	}
	var visit func(ast.Node)
	visit = func(node ast.Node) {
		switch n := node.(type) {
		case *ast.Heading:
			page.anchors = append(page.anchors, headingAnchor(string(n.Lines().Value(source)), page.anchors))
		case *ast.Link:
			link(string(n.Destination))
		case *ast.Image:
			link(string(n.Destination))
		}
		for child := node.FirstChild(); child != nil; child = child.NextSibling() {
			visit(child)
		}
	}
	visit(goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source)))
	return page
}

var notInAnchors = regexp.MustCompile(`[^\pL\pN _-]`)

// headingAnchor names a heading as GitHub does.
func headingAnchor(heading string, taken []string) string {
	plain := strings.ReplaceAll(notInAnchors.ReplaceAllString(strings.ToLower(heading), ""), " ", "-")
	anchor := plain
	for i := 1; slices.Contains(taken, anchor); i++ {
		anchor = plain + "-" + strconv.Itoa(i)
	}
	return anchor
}
