//! The demo's static site, in which the visitor's client runs.

use std::net::Ipv4Addr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use folkmoot_client::InviteTerms;
use folkmoot_protocol::invite::Invite;
use folkmoot_runtime::{Community, Duty, Home};
use folkmoot_session::{names, staff};
use tokio::net::TcpListener;
use tower_http::services::ServeDir;

use crate::web_app::WebApp;

/// How often the owner looks whether the visitor has joined.
const VISITOR_POLL: Duration = Duration::from_millis(200);

#[derive(Debug)]
pub struct Site {
    pub address: WebApp,
    listener: TcpListener,
    files: ServeDir,
    /// Admits one person, who is then made an admin.
    for_admin: Invite,
}

impl Site {
    /// The port is new each time, and so is the browser's storage for it.
    pub async fn open(folder: &Path, owner: &Community) -> Result<Self> {
        let is_built = folder.join("index.html").is_file();
        ensure!(is_built, "{} does not hold the site; `make web` builds it", folder.display());
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let address = format!("http://{}", listener.local_addr()?).parse()?;
        let terms = InviteTerms { max_uses: Some(1), ..InviteTerms::default() };
        let for_admin = super::invite(owner, terms).await?;
        Ok(Self { address, listener, files: ServeDir::new(folder), for_admin })
    }

    pub fn admin_link(&self) -> String {
        self.address.link(&self.for_admin)
    }

    pub async fn serve(self, owner: &Home) -> Result<()> {
        let server = axum::serve(self.listener, axum::Router::new().fallback_service(self.files));
        tokio::try_join!(async { Ok(server.await?) }, promote(owner, &self.for_admin)).map(drop)
    }
}

async fn promote(owner: &Home, invite: &Invite) -> Result<()> {
    let community = owner.connect(invite.address.community, Duty::StandIn).await?;
    let grant = loop {
        let view = community.view().await?;
        let visitor = view.members().into_iter().find(|one| one.invite == Some(invite.id()));
        if let Some(visitor) = visitor {
            break staff::grant(&view, visitor.key, &names::role(&view, "admin")?, false)?;
        }
        tokio::time::sleep(VISITOR_POLL).await;
    };
    community.staff(grant).await?;
    Ok(community.close().await?)
}
