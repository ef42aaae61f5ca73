// Command excelize reads a workbook's first sheet with the library of that name, and prints its cells and the sum of its numbers.
// With -whole it also asks for each cell's style and formula, which import needs to find dates and stale results.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"strconv"

	"github.com/xuri/excelize/v2"
)

func main() {
	whole := flag.Bool("whole", false, "read styles and formulas too")
	flag.Parse()
	if err := read(flag.Arg(0), *whole); err != nil {
		log.Fatal(err)
	}
}

func read(path string, whole bool) error {
	book, err := excelize.OpenFile(path, excelize.Options{RawCellValue: true})
	if err != nil {
		return err
	}
	defer book.Close()
	sheet := book.GetSheetName(0)
	rows, err := book.Rows(sheet)
	if err != nil {
		return err
	}
	count, sum := 0, 0.0
	for line := 1; rows.Next(); line++ {
		cells, err := rows.Columns(excelize.Options{RawCellValue: true})
		if err != nil {
			return err
		}
		for c, cell := range cells {
			v, _ := strconv.ParseFloat(cell, 64) // text adds nothing
			if count, sum = count+1, sum+v; !whole {
				continue
			}
			name, _ := excelize.CoordinatesToCellName(c+1, line) // both are positive
			_, badStyle := book.GetCellStyle(sheet, name)
			_, badFormula := book.GetCellFormula(sheet, name)
			if err := errors.Join(badStyle, badFormula); err != nil {
				return err
			}
		}
	}
	fmt.Println(count, "cells, sum", sum)
	return rows.Error()
}
