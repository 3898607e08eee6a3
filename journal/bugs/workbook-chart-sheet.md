# A chart sheet made the import refuse its workbook

**Found** by an independent model tester of supplier files. A workbook with one table and a chart
sheet was refused, even though the chart has no cells.

**Cause.** Every sheet was opened as a worksheet.

**Fix.** Only worksheets are read.

**Test.** `a_chart_sheet_is_ignored`.

**Cost.** Not measured.
