use crate::Settings;
use crate::columns::{CodeSet, ColumnKind, ColumnsBuilder};

#[test]
fn postings_of_every_representation_equal_the_forward_array() {
    let settings =
        Settings { sortable_attributes: ["tag".to_owned()].into(), ..Settings::default() };
    // Runs, a bitset, arrays with and without runs, and lists.
    let get_tag = |ordinal: u32| match ordinal {
        70_000..71_000 | 5..9 => 0,
        _ if ordinal % 3 == 1 => 1,
        _ if ordinal % 50 == 2 || ordinal > 290_000 => 2,
        _ if ordinal % 70 == 3 => 3,
        _ if ordinal % 3000 == 5 => 4,
        _ => 5,
    };
    let mut builder = ColumnsBuilder::new(&settings);
    for ordinal in 0..300_000 {
        builder.add_document(ordinal, &format!(r#"{{"tag":{}}}"#, get_tag(ordinal)));
    }
    let columns = builder.finish_in_memory();
    let column = columns.get_table().find_column(ColumnKind::Values, "tag").unwrap();
    let first_code = column.get_numeric_codes().start;
    for (tag, code) in column.get_numeric_codes().enumerate() {
        let expected = (0..300_000).filter(|&it| get_tag(it) == tag);
        assert!(column.list_posting(code).into_iter().eq(expected), "{tag}");

        if let Some(posting) = column.open_posting(code) {
            for range in [0..300_000, 7..70_500, 65_536..131_072, 70_900..70_901] {
                let mut members = Vec::new();
                posting.append_ordinals(range.clone(), &mut members);
                assert!(members.into_iter().eq(range.filter(|&it| get_tag(it) == tag)), "{tag}");
            }
            for step in [1, 7, 4001] {
                let ordinals = Vec::from_iter((3..60_000).chain(70_500..310_000).step_by(step));
                let mut marks = vec![0; ordinals.len()];
                posting.mark_members(&ordinals, &mut marks, 1, &mut Vec::new());
                let expected =
                    ordinals.iter().map(|&it| u32::from(it < 300_000 && get_tag(it) == tag));
                assert!(marks.into_iter().eq(expected), "{tag}");
            }
        }

        let codes = CodeSet::new(&column, [code..code + 1, first_code + 4..first_code + 5]);
        let mut ordinals = Vec::from_iter((0..60_000).chain(140_000..300_000).step_by(5));
        let mut expected = ordinals.clone();
        expected.retain(|&it| [tag, 4].contains(&get_tag(it)));
        column.retain_in_postings(&codes, &mut ordinals);
        assert_eq!(ordinals, expected, "{tag}");
    }
}
