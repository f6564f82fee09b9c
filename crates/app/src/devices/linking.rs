//! Linking a device: what the one that has the account sends, and what the new one does with it.

use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use folkmoot_runtime::devices::{Offer, Record, Request};
use serde::{Deserialize, Serialize};

use super::Devices;
use super::notes::new_device;
use crate::{Account, lock, now_ms};

#[derive(Serialize, Deserialize)]
pub struct Grant {
    pub name: String,
    /// An `nsec`.
    pub key: String,
    /// What the new device is called in the record.
    device: String,
    account: Record,
}

#[derive(Debug, Default)]
pub struct Linking {
    offer: tokio::sync::Mutex<Option<Offer>>,
    request: Mutex<Option<Arc<Request>>>,
}

impl Linking {
    /// Gives the code. Any earlier one stops working.
    pub async fn offer(&self, devices: &Devices, relays: &[String]) -> Result<String> {
        let mut offer = self.offer.lock().await;
        *offer = None;
        Ok(offer.insert(Offer::make(&devices.home, relays).await?).code())
    }

    pub async fn withdraw(&self) {
        *self.offer.lock().await = None;
    }

    pub async fn confirm(&self, account: &Account, digits: &str) -> Result<()> {
        let devices = account.devices()?;
        // A community that was joined a moment ago may not be in the list yet.
        devices.look_around(account).await;
        let mut offer = self.offer.lock().await;
        let offer = offer.as_mut().context("no code is on offer. Make a new one")?;
        let (name, key) = (devices.home.name(), devices.home.identity().nsec());
        let (device, account) = (new_device(), lock(&devices.notes).account.fitted());
        let grant = Grant { name, key, device, account };
        offer.confirm(digits, &serde_json::to_string(&grant)?).await?;
        lock(&devices.notes).note_device(&grant.device, now_ms());
        devices.wish(|wishes| wishes.is_changed = true);
        Ok(())
    }

    /// Gives the digits to show.
    pub async fn request(&self, code: &str) -> Result<String> {
        let request = Arc::new(Request::make(code).await?);
        Ok(lock(&self.request).insert(request).digits())
    }

    pub async fn granted(&self) -> Result<Grant> {
        let request = lock(&self.request).clone().context("no code has been entered")?;
        let grant = serde_json::from_str(&request.granted().await?);
        grant.context("the other device's answer cannot be read. Update Folkmoot on both")
    }
}

impl Grant {
    /// Call it before the new device's first round.
    pub fn introduce(&self, devices: &Devices) {
        let mut notes = lock(&devices.notes);
        notes.device.clone_from(&self.device);
        notes.account.merge(&self.account);
    }
}
