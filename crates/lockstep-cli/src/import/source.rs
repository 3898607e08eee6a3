//! Reads the input of an import into a format that the server accepts.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::path::Path;
use std::rc::Rc;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use clap::ValueEnum;
use lockstep_ingest::limits::MAX_PAYLOAD_BYTES;
use lockstep_types::DocumentFormat;

use super::sheet_cells::{CodeColumns, SheetOptions};
use super::title::{KeyColumn, SampleRow, remove_csv_title};
use super::workbook::{SheetLayout, SheetRejects, convert_sheet_to_csv};

const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum FileFormat {
    Json,
    #[value(alias = "jsonl")]
    Ndjson,
    Csv,
    Tsv,
    Xlsx,
}

#[derive(Clone, Copy, ValueEnum)]
enum CsvMode {
    /// Read a table as it is written, without the checks for a second reading
    Strict,
}

#[derive(clap::Args)]
pub(super) struct SourceOptions {
    /// File format [default: from the file extension]
    #[arg(long)]
    format: Option<FileFormat>,
    /// The encoding of a file without a byte order mark, such as windows-1252 [default: UTF-8]
    #[arg(long, value_name = "LABEL")]
    encoding: Option<String>,
    #[command(flatten)]
    sheet_options: SheetOptions,
    /// The character between CSV fields
    #[arg(long)]
    csv_delimiter: Option<char>,
    /// How to read CSV or a workbook [default: refuse one that has two readings]
    #[arg(long, value_name = "MODE")]
    csv_mode: Option<CsvMode>,
}

#[derive(Clone)]
pub(super) struct Source {
    pub bytes: Bytes,
    pub format: DocumentFormat,
    pub charset: Option<String>,
    /// Set if `bytes` are converted from a workbook.
    pub sheet: Option<Rc<SheetLayout>>,
    /// The rows above the header, which `bytes` omit.
    pub title: Vec<SampleRow>,
}

impl Source {
    pub fn read(path: &Path, options: &SourceOptions, key: KeyColumn) -> Result<Self> {
        let name = path.to_string_lossy().to_lowercase();
        let extension = name.trim_end_matches(".gz").rsplit('.').next().unwrap_or_default();
        let file_format = options.format.or(FileFormat::from_str(extension, true).ok());
        let file_format = file_format.with_context(|| {
            format!("the extension of {} names no format; pass --format", path.display())
        })?;
        // The rejects file of a workbook is CSV, and is imported with the same options.
        ensure!(
            options.sheet_options.sheet.is_none()
                || matches!(file_format, FileFormat::Xlsx | FileFormat::Csv),
            "--sheet applies only to a workbook"
        );
        let delimiter = options.csv_delimiter.map(u8::try_from).transpose().ok();
        let delimiter = delimiter.context("--csv-delimiter must be an ASCII character")?;
        let bytes = read_bytes(path).with_context(|| format!("cannot read {}", path.display()))?;
        let select_csv_format = |delimiter| match options.csv_mode {
            Some(CsvMode::Strict) => DocumentFormat::StrictCsv { delimiter },
            None => DocumentFormat::Csv { delimiter },
        };
        let format = match file_format {
            FileFormat::Json | FileFormat::Ndjson if options.csv_mode.is_some() => {
                bail!("--csv-mode applies only to CSV, TSV and workbooks")
            }
            FileFormat::Json => DocumentFormat::Json,
            FileFormat::Ndjson => DocumentFormat::Ndjson,
            FileFormat::Csv => select_csv_format(delimiter),
            FileFormat::Tsv => select_csv_format(delimiter.or(Some(b'\t'))),
            FileFormat::Xlsx => {
                let mut sheet_options = options.sheet_options.clone();
                sheet_options.key = key;
                return Self::convert_sheet(
                    select_csv_format(Some(b',')),
                    bytes.into(),
                    sheet_options,
                    CodeColumns::default(),
                    &SheetRejects::default(),
                );
            }
        };
        let charset = options.encoding.clone();
        if let DocumentFormat::Csv { delimiter } | DocumentFormat::StrictCsv { delimiter } = format
            && let Some((bytes, title)) =
                remove_csv_title(&bytes, charset.as_deref(), delimiter, &key)?
        {
            return Ok(Self { bytes: bytes.into(), format, charset: None, sheet: None, title });
        }
        Ok(Self { bytes: bytes.into(), format, charset, sheet: None, title: Vec::new() })
    }

    fn convert_sheet(
        format: DocumentFormat,
        workbook: Bytes,
        options: SheetOptions,
        code_columns: CodeColumns,
        rejects: &SheetRejects,
    ) -> Result<Self> {
        let (csv, layout) = convert_sheet_to_csv(workbook, options, code_columns, rejects)?;
        let title = layout.title.clone();
        Ok(Self { bytes: csv.into(), format, charset: None, sheet: Some(Rc::new(layout)), title })
    }

    /// Returns a source in which the rows at `lines` do not decide the type of a workbook's column.
    pub fn exclude_from_column_types(
        &self,
        lines: &BTreeSet<usize>,
        untyped_columns: BTreeSet<String>,
        key_column: Option<String>,
    ) -> Result<Self> {
        let Some(sheet) = &self.sheet else { return Ok(self.clone()) };
        let rows = lines.iter().map(|line| sheet.line_rows[line - 1]).collect();
        Self::convert_sheet(
            self.format,
            sheet.workbook.clone(),
            sheet.options.clone(),
            sheet.code_columns.clone(),
            &SheetRejects { rows, untyped_columns, key_column },
        )
    }

    /// Returns a source with the shown text in a workbook's columns of codes, if that is another one.
    pub fn apply_code_formats(
        &self,
        primary_key: &str,
        renamed_columns: &BTreeMap<String, String>,
    ) -> Result<Option<Self>> {
        let Some(sheet) = &self.sheet else { return Ok(None) };
        let code_columns = sheet.find_code_columns(primary_key, renamed_columns)?;
        if code_columns == CodeColumns::default() {
            return Ok(None);
        }
        Self::convert_sheet(
            self.format,
            sheet.workbook.clone(),
            sheet.options.clone(),
            code_columns,
            &SheetRejects::default(),
        )
        .map(Some)
    }

    pub fn is_csv(&self) -> bool {
        self.format.is_csv()
    }

    /// Returns why the sheet row of a line is invalid, if its text does not show that.
    pub fn find_row_error(&self, line: usize) -> Option<&String> {
        self.sheet.as_ref().and_then(|sheet| sheet.row_errors.get(&sheet.line_rows[line - 1]))
    }

    /// Returns the digits of a line's id, if it is a workbook's integer whose format adds decimals.
    pub fn find_unpadded_id(&self, line: usize) -> Option<&String> {
        self.sheet.as_ref().and_then(|sheet| sheet.padded_ids.get(&sheet.line_rows[line - 1]))
    }

    /// Returns what the rejects file changes in the sheet row of a line.
    pub fn find_escape_note(&self, line: usize) -> Option<&String> {
        self.sheet.as_ref().and_then(|sheet| sheet.escape_notes.get(&sheet.line_rows[line - 1]))
    }

    /// Names a line of `bytes`, counted from 1, as the user's file has it.
    pub fn describe_line(&self, line: usize) -> String {
        match &self.sheet {
            Some(sheet) => format!("row {}", sheet.line_rows[line - 1]),
            None => format!("line {line}"),
        }
    }
}

fn read_bytes(path: &Path) -> Result<Vec<u8>> {
    let bytes = match path.to_str() {
        Some("-") => read_limited(std::io::stdin()),
        _ => read_limited(std::fs::File::open(path)?),
    }?;
    if bytes.starts_with(&GZIP_MAGIC) {
        return read_limited(flate2::read::MultiGzDecoder::new(&bytes[..]));
    }
    Ok(bytes)
}

fn read_limited(reader: impl Read) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    let size_bytes = reader.take(MAX_PAYLOAD_BYTES + 1).read_to_end(&mut bytes)? as u64;
    ensure!(size_bytes <= MAX_PAYLOAD_BYTES, "it exceeds {MAX_PAYLOAD_BYTES} bytes; split it");
    Ok(bytes)
}
