//! A lookup at an LSN has one answer (R4).

use std::time::Duration;

use pagestage_proto::*;

use crate::replica::*;

#[test]
fn provisional_lookup_does_not_change_after_an_expose() {
    for is_pruned in [false, true] {
        let mut replica = Replica::new();
        let relation = replica.allocate_relation(1);
        let visibility = Visibility::Provisional;
        let created_lsn = replica.append_records([Record::CreateRelation {
            relation,
            visibility,
        }]);
        let lsn = replica.append_records([make_write(relation, 0, &[1])]);
        let lookup_relation = |replica: &Replica, lsn| {
            let view = replica
                .database
                .get_view(ReadPoint::ProvisionalAt(lsn), Duration::ZERO);
            let info = view
                .unwrap()
                .lookup_relation(relation.number)
                .unwrap()
                .unwrap();
            (info.visibility, info.created_lsn)
        };
        let prune_history = |replica: &mut Replica, lsn| {
            if is_pruned {
                replica.advance_horizon(lsn);
                replica.database.reclaim_space().unwrap();
            }
        };
        prune_history(&mut replica, lsn);
        assert_eq!(lookup_relation(&replica, lsn), (visibility, created_lsn));

        let expose_lsn = replica.append_records([Record::ExposeRelation { relation }]);
        prune_history(&mut replica, expose_lsn);
        assert_eq!(lookup_relation(&replica, lsn), (visibility, created_lsn));
        assert_eq!(
            lookup_relation(&replica, expose_lsn),
            (Visibility::Public, expose_lsn)
        );
    }
}
