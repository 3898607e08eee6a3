//! The expected state of every document at every task uid.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};

use crate::workload::{Catalog, Change, Contract, IdSet, Part, Revision, Search, Update};

#[derive(Default)]
struct IndexModel {
    initial_size: u64,
    id_bound: u64,
    /// Positions in `Model::updates`, like `range_updates`.
    list_updates: HashMap<u64, Vec<usize>>,
    range_updates: Vec<usize>,
}

pub struct Model {
    pub catalog: Catalog,
    /// Acknowledged updates with their task uids.
    updates: Vec<(u64, Update)>,
    indexes: Vec<IndexModel>,
    /// Each list, with positions in `updates` in task order.
    contracts: Vec<(Contract, Vec<usize>)>,
}

impl Model {
    pub fn new(catalog: Catalog) -> Self {
        let create_index = |index| {
            let initial_size = catalog.compute_index_size(index);
            IndexModel { initial_size, id_bound: initial_size, ..IndexModel::default() }
        };
        Self {
            catalog,
            updates: Vec::new(),
            indexes: (0..catalog.index_count).map(create_index).collect(),
            contracts: (0..catalog.price_list_count)
                .map(|list| (catalog.get_contract(list), Vec::new()))
                .collect(),
        }
    }

    /// Loads the updates of earlier runs, if `path` exists.
    pub fn load_file(catalog: Catalog, path: &Path) -> Result<Self> {
        let mut model = Self::new(catalog);
        if path.exists() {
            let (saved_catalog, updates): (Catalog, Vec<(u64, Update)>) =
                serde_json::from_slice(&std::fs::read(path)?)?;
            ensure!(
                saved_catalog == catalog,
                "{} describes {saved_catalog:?}, not {catalog:?}",
                path.display()
            );
            for (task_uid, update) in updates {
                model.record_update(task_uid, update);
            }
        }
        Ok(model)
    }

    pub fn save_file(&self, path: &Path) -> Result<()> {
        std::fs::write(path, serde_json::to_vec(&(self.catalog, &self.updates))?)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn record_update(&mut self, task_uid: u64, update: Update) {
        let insert_in_task_order = |positions: &mut Vec<usize>| {
            let offset = positions.partition_point(|position| self.updates[*position].0 < task_uid);
            positions.insert(offset, self.updates.len());
        };
        if let Some(list) = update.price_list {
            insert_in_task_order(&mut self.contracts[list as usize].1);
            return self.updates.push((task_uid, update));
        }
        let index = &mut self.indexes[update.index as usize];
        index.id_bound = index.id_bound.max(update.ids.iter().next_back().map_or(0, |id| id + 1));
        match &update.ids {
            IdSet::List(ids) => ids
                .iter()
                .for_each(|id| insert_in_task_order(index.list_updates.entry(*id).or_default())),
            IdSet::Range { .. } => insert_in_task_order(&mut index.range_updates),
        }
        self.updates.push((task_uid, update));
    }

    pub fn get_last_update_number(&self) -> u64 {
        self.updates.iter().map(|(_, update)| update.number).max().unwrap_or(0)
    }

    /// An exclusive upper bound on the ids that `index` has ever held.
    pub fn get_id_bound(&self, index: u64) -> u64 {
        self.indexes[index as usize].id_bound
    }

    /// The revision of a document after the tasks `0..=task_uid`, or `None` if it does not exist.
    pub fn get_revision(&self, index: u64, id: u64, task_uid: u64) -> Option<Revision> {
        let index = &self.indexes[index as usize];
        let list_updates = index.list_updates.get(&id).map_or(&[][..], Vec::as_slice);
        // Each is `(task uid, update number, whether the document exists afterward)`.
        let (mut last_price, mut last_replacement) = (None, None);
        for positions in [list_updates, &index.range_updates] {
            for (uid, update) in positions.iter().rev().map(|position| &self.updates[*position]) {
                if *uid > task_uid
                    || matches!(update.ids, IdSet::Range { .. } if !update.ids.contains(id))
                {
                    continue;
                }
                let event = Some((*uid, update.number, update.change != Change::Delete));
                last_price = last_price.max(event);
                if update.change != Change::Price {
                    last_replacement = last_replacement.max(event);
                    break;
                }
            }
        }
        let (_, text, exists) = last_replacement.unwrap_or((0, 0, id < index.initial_size));
        exists.then(|| Revision { text, price: last_price.map_or(0, |(_, number, _)| number) })
    }

    pub fn get_part(&self, index: u64, id: u64, task_uid: u64) -> Option<Part> {
        self.get_revision(index, id, task_uid)
            .map(|revision| self.catalog.generate_part(index, id, revision))
    }

    /// Returns `part` with the price that `search` sees after the tasks `0..=task_uid`.
    pub fn apply_price_list(&self, search: &Search, part: Part, task_uid: u64) -> Part {
        let Some(list) = search.price_list else { return part };
        let (contract, positions) = &self.contracts[list as usize];
        let get_revision = |row| {
            let mut updates = positions.iter().rev().map(|position| &self.updates[*position]);
            let last = updates.find(|(uid, update)| *uid <= task_uid && update.ids.contains(row));
            last.map_or(0, |(_, update)| update.number)
        };
        Part { price_cents: contract.compute_price_cents(&part, get_revision), ..part }
    }

    /// Like [`Self::get_part`], with the price that `search` sees.
    pub fn get_searched_part(&self, search: &Search, id: u64, task_uid: u64) -> Option<Part> {
        Some(self.apply_price_list(search, self.get_part(search.index, id, task_uid)?, task_uid))
    }
}
