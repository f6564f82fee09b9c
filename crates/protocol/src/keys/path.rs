//! A member's way down the cohorts to a key they hold, and back up to the epoch's secret.

use super::{
    Children, Contents, Opening, PieceName, Pieces, Prefix, Refusal, SignedHeader, TreePosition,
    Wrap, WrapKey,
};
use crate::codec::{Codec, DecodeError, Reader};
use crate::crypto::{Secret, SecretKey};
use crate::ids::{MemberKey, PublicKey};
use crate::limits::KEPT_COHORTS_PER_DEPTH;

/// The secret of a cohort above us, checked against its public key. The depth says which, since we have one path.
#[derive(Debug, Clone, Eq)]
pub(super) struct Held {
    piece: PieceName,
    depth: u8,
    secret: Secret,
    /// Derived from the secret, and not stored.
    key: Option<SecretKey>,
}

impl PartialEq for Held {
    fn eq(&self, other: &Self) -> bool {
        (self.piece, self.depth, &self.secret) == (other.piece, other.depth, &other.secret)
    }
}

impl Codec for Held {
    fn encode(&self, out: &mut Vec<u8>) {
        self.piece.encode(out);
        self.depth.encode(out);
        self.secret.encode(out);
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self { piece: input.read()?, depth: input.read()?, secret: input.read()?, key: None })
    }
}

/// Puts `opened` at the front of `held`, and forgets the oldest at each depth.
pub(super) fn remember(held: &mut Vec<Held>, opened: Vec<Held>) {
    for cohort in opened.into_iter().chain(std::mem::take(held)) {
        let peers = held.iter().filter(|peer| peer.depth == cohort.depth).count();
        if cohort.depth > 0 && peers < KEPT_COHORTS_PER_DEPTH && !held.contains(&cohort) {
            held.push(cohort);
        }
    }
    held.shrink_to_fit();
}

/// A cohort on the way, with the wrap in it that is meant for us.
struct Step {
    piece: PieceName,
    prefix: Prefix,
    public: PublicKey,
    ephemeral: PublicKey,
    fresh: bool,
    wrap: Wrap,
}

pub(super) struct Path<'a, P> {
    pub me: &'a SecretKey,
    pub rotation: &'a SignedHeader,
    pub pieces: &'a P,
}

impl<P: Pieces> Path<'_, P> {
    /// Returns the top's secret, and the cohorts that we used or opened to reach it.
    pub fn open(&self, held: &[Held]) -> Result<(Secret, Vec<Held>), Opening> {
        let (steps, start) = self.descend(held)?;
        let mut secret = start.map_or_else(|| self.me.secret(), |start| start.secret.clone());
        let kept = start.map_or(Some(self.me), |start| start.key.as_ref());
        let mut key = kept.cloned().unwrap_or_else(|| SecretKey::from_seed(&secret));
        let mut opened =
            Vec::from_iter(start.map(|start| Held { key: Some(key.clone()), ..start.clone() }));
        for step in steps.iter().rev() {
            let wrap_key = match step.fresh {
                true => WrapKey::fresh(&secret, &step.ephemeral),
                false => {
                    WrapKey::from(&key, &step.ephemeral).map_err(|_| self.blame(step.piece))?
                }
            };
            secret = wrap_key.unwrap(step.prefix, &step.wrap);
            key = SecretKey::from_seed(&secret);
            // A cohort that lies about its public key is blamed now, or its honest next parent would be later.
            if key.public() != step.public {
                return Err(self.blame(step.piece));
            }
            opened.push(Held {
                piece: step.piece,
                depth: step.prefix.depth(),
                secret: secret.clone(),
                key: Some(key.clone()),
            });
        }
        Ok((secret, opened))
    }

    /// The next piece that `open` would need.
    pub fn next_piece(&self, held: &[Held]) -> Option<PieceName> {
        match self.descend(held) {
            Err(Opening::Needs(name)) => Some(name),
            _ => None,
        }
    }

    /// Walks down until it meets a cohort whose secret we hold, or ourselves.
    fn descend<'h>(&self, held: &'h [Held]) -> Result<(Vec<Step>, Option<&'h Held>), Opening> {
        let not_included = Opening::Refused(Refusal::NotIncluded);
        let me = self.me.public();
        let position = TreePosition::of(&me);
        let mut piece = self.rotation.header.top.ok_or(not_included.clone())?;
        let mut prefix = Prefix::TOP;
        let mut contents = self.contents(piece, None)?;
        let mut steps: Vec<Step> = Vec::new();
        loop {
            let referrer = steps.last().map(|step| step.piece);
            let cohort = contents.cohort(prefix).ok_or_else(|| self.blame_referrer(referrer))?;
            let (public, ephemeral) = (cohort.public, contents.ephemeral);
            let child = match &cohort.children {
                Children::Members(members) => {
                    let &(_, wrap) =
                        members.iter().find(|(member, _)| *member == me).ok_or(not_included)?;
                    steps.push(Step { piece, prefix, public, ephemeral, fresh: false, wrap });
                    return Ok((steps, None));
                }
                Children::Cohorts(children) => {
                    let digit = position.digit(prefix.depth());
                    children
                        .iter()
                        .find(|child| child.digit == digit)
                        .ok_or(not_included.clone())?
                }
            };
            steps.push(Step {
                piece,
                prefix,
                public,
                ephemeral,
                fresh: child.fresh,
                wrap: child.wrap,
            });
            let home = contents.home(child, piece);
            prefix = prefix.child(child.digit);
            if let Some(start) =
                held.iter().find(|held| (held.piece, held.depth) == (home, prefix.depth()))
            {
                return Ok((steps, Some(start)));
            }
            if home != piece {
                contents = self.contents(home, Some(piece))?;
                piece = home;
            }
        }
    }

    fn contents(&self, name: PieceName, referrer: Option<PieceName>) -> Result<Contents, Opening> {
        let piece = self.pieces.piece(&name).ok_or(Opening::Needs(name))?;
        piece.contents().map_err(|_| self.blame_referrer(referrer))
    }

    /// An honest maker names only signed pieces, so one that is not signed is the rotation's own fault.
    fn blame(&self, piece: PieceName) -> Opening {
        let maker = self.maker(piece).unwrap_or(self.rotation.maker);
        Opening::Refused(Refusal::Rubbish { maker })
    }

    fn blame_referrer(&self, referrer: Option<PieceName>) -> Opening {
        let signer = Opening::Refused(Refusal::Rubbish { maker: self.rotation.maker });
        referrer.map_or(signer, |piece| self.blame(piece))
    }

    fn maker(&self, piece: PieceName) -> Option<MemberKey> {
        Some(self.pieces.piece(&piece)?.signed_contents().ok()?.maker)
    }
}
