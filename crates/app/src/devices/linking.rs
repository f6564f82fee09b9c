//! Linking a device: what the one that has the account sends, and what the new one does with it.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use folkmoot_runtime::devices::{Offer, PairingError, Record, Request};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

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
    /// How the wait for the last device's receipt ends.
    receipt: Mutex<Option<oneshot::Receiver<Result<(), PairingError>>>>,
}

/// Its relay may be slow to answer, and the code gives nothing from now on either way.
fn withdraw_aside(offer: Option<Offer>) {
    if let Some(mut offer) = offer {
        crate::spawn(async move { offer.withdraw().await });
    }
}

impl Linking {
    /// Gives the code. Any earlier one stops working.
    pub async fn offer(&self, devices: &Devices, relays: &[String]) -> Result<String> {
        let mut offer = self.offer.lock().await;
        withdraw_aside(offer.take());
        Ok(offer.insert(Offer::make(&devices.home, relays, devices.correction_ms()).await?).code())
    }

    pub async fn withdraw(&self) {
        withdraw_aside(self.offer.lock().await.take());
    }

    pub async fn confirm(&self, account: &Account, digits: &str) -> Result<()> {
        let devices = account.devices()?.clone();
        // A community that was joined a moment ago may not be in the list yet.
        devices.look_around(account).await;
        let mut offer = self.offer.lock().await;
        let offer = offer.as_mut().context("no code is on offer. Make a new one")?;
        let (name, key) = (devices.home.name(), devices.home.identity().nsec());
        let (device, account) = (new_device(), lock(&devices.notes).account.fitted());
        let grant = Grant { name, key, device, account };
        let receipt = offer.confirm(digits, &serde_json::to_string(&grant)?).await?;
        devices.has_granted.store(true, Ordering::Relaxed);
        let (tell, told) = oneshot::channel();
        *lock(&self.receipt) = Some(told);
        crate::spawn(async move {
            let outcome = receipt.wait().await;
            // Another device ends the warning that the account is only here.
            if outcome.is_ok() {
                lock(&devices.notes).note_device(&grant.device, now_ms());
                devices.wish(|wishes| wishes.is_changed = true);
            }
            _ = tell.send(outcome);
        });
        Ok(())
    }

    pub async fn receipt(&self) -> Result<()> {
        let told = lock(&self.receipt).take().context("the account has not been sent")?;
        Ok(told.await??)
    }

    /// Without this, the other device learns of this one at its next round.
    pub async fn acknowledge(&self) {
        let Some(request) = lock(&self.request).take() else { return };
        if let Err(error) = request.acknowledge().await {
            tracing::warn!("cannot tell the other device that the account has come: {error}");
        }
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
