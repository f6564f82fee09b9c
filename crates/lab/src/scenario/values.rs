//! Kinds of value that several tables use.

use serde::Deserialize;

/// A field that is only for people.
pub type Remark = serde::de::IgnoredAny;

/// `[time, value]` pairs joined by straight lines, or one number for all time.
#[derive(Debug, Clone, Default, Deserialize)]
#[serde(try_from = "Points")]
pub struct Curve(Vec<(f64, f64)>);

#[derive(Deserialize)]
#[serde(untagged, expecting = "a number, or a list of [time, value] pairs")]
enum Points {
    Constant(f64),
    Pairs(Vec<(f64, f64)>),
}

impl TryFrom<Points> for Curve {
    type Error = &'static str;

    fn try_from(points: Points) -> Result<Self, Self::Error> {
        let pairs = match points {
            Points::Constant(value) => vec![(0.0, value)],
            Points::Pairs(pairs) => pairs,
        };
        if !pairs.is_sorted_by(|a, b| a.0 <= b.0) {
            Err("the times must not go backwards")
        } else if !pairs.iter().all(|(_, value)| value.is_finite() && *value >= 0.0) {
            Err("the values must not be negative")
        } else {
            Ok(Self(pairs))
        }
    }
}

impl Curve {
    pub fn at(&self, time_s: f64) -> f64 {
        let (before, after) = self.0.split_at(self.0.partition_point(|point| point.0 <= time_s));
        match (before.last(), after.first()) {
            (Some(a), Some(b)) => a.1 + (b.1 - a.1) * (time_s - a.0) / (b.0 - a.0),
            (Some(point), None) | (None, Some(point)) => point.1,
            (None, None) => 0.0,
        }
    }

    pub fn peak(&self) -> f64 {
        self.0.iter().map(|point| point.1).fold(0.0, f64::max)
    }
}

/// The names of groups or pools. A file may give one, or a list.
#[derive(Debug, Clone, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "Names")]
pub struct Who(pub Vec<String>);

#[derive(Deserialize)]
#[serde(untagged, expecting = "a name, or a list of names")]
enum Names {
    One(String),
    Many(Vec<String>),
}

impl From<Names> for Who {
    fn from(names: Names) -> Self {
        match names {
            Names::One(name) => Self(vec![name]),
            Names::Many(names) => Self(names),
        }
    }
}

impl Who {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn names(&self, name: &str) -> bool {
        self.0.iter().any(|own| own == name)
    }
}
