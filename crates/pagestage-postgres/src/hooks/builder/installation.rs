//! Digests of the code and the data outside the catalogs that a build in this process would use (B8).

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{CStr, CString, OsStr, c_char, c_int, c_void};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use pagestage_builder::Version;
use pagestage_builder::data_files::{describe_directories, describe_shared_files, hash_bytes};
use pgrx::pg_sys;

unsafe extern "C-unwind" {
    /// From `common/config_info.h`. Each entry is a name and a value.
    fn get_configdata(program: *const c_char, count: *mut usize) -> *const [*const c_char; 2];
}

/// `PJ_INFO` of `proj.h`.
#[repr(C)]
struct ProjInfo {
    version_numbers: [c_int; 3],
    release: *const c_char,
    version: *const c_char,
    search_path: *const c_char,
    paths: *const *const c_char,
    path_count: usize,
}

/// `module_names` has the values of `pg_proc.probin`. An index can reach any of these modules, for
/// example through a PL/pgSQL function, which has no recorded dependencies.
pub fn describe_installation(module_names: &[String]) -> Vec<Version> {
    let modules = (module_names.iter()).filter_map(|name| Some((name, open_module(name)?)));
    let (opened_names, handles): (Vec<_>, Vec<_>) = modules.unzip();
    let share_directory = read_configuration(c"SHAREDIR");
    let mut versions = describe_shared_files(&share_directory);
    // The digest of each is among those of the libraries, which a builder need not all have.
    versions.extend(opened_names.into_iter().map(|name| Version {
        component: format!("module {name}"),
        version: String::new(),
    }));
    let time_zones = find_system_time_zones(&read_configuration(c"CONFIGURE"))
        .unwrap_or_else(|| share_directory.join("timezone"));
    // `AT TIME ZONE 'localtime'` is immutable, and the system's file is a link to `/etc/localtime`.
    let local_zone = time_zones.join("localtime");
    versions.push(describe_directories(
        "the machine's time zone",
        &[local_zone],
    ));
    versions.push(describe_directories("the time zone data", &[time_zones]));
    if let Some(directories) = handles.into_iter().find_map(list_proj_directories) {
        versions.push(describe_directories("the data of PROJ", &directories));
    }
    versions.extend(describe_mapped_libraries());
    versions
}

/// # Safety
///
/// `path` must be a C string.
unsafe fn convert_path(path: *const c_char) -> PathBuf {
    // SAFETY: the caller's guarantee.
    OsStr::from_bytes(unsafe { CStr::from_ptr(path) }.to_bytes()).into()
}

/// The server has this directory only among the arguments of `configure`.
fn find_system_time_zones(configure_arguments: &Path) -> Option<PathBuf> {
    let (_, rest) = (configure_arguments.to_str()?).split_once("'--with-system-tzdata=")?;
    Some(rest.split_once('\'')?.0.into())
}

/// Returns what `pg_config` prints for `name`.
fn read_configuration(name: &CStr) -> PathBuf {
    // SAFETY: the postmaster has set `my_exec_path`. The result has that many pairs of C strings.
    unsafe {
        let mut count = 0;
        let entries = pg_sys::ffi::pg_guard_ffi_boundary(|| {
            get_configdata((&raw const pg_sys::my_exec_path).cast(), &mut count)
        });
        let mut entries = std::slice::from_raw_parts(entries, count).iter();
        let entry = entries.find(|[other, _]| CStr::from_ptr(*other) == name);
        convert_path(entry.expect("the server has the entry")[1])
    }
}

/// Maps a module and its libraries, as `load_file` would, until the process exits. It does not call
/// `_PG_init`, which changes the session and may end it.
fn open_module(name: &str) -> Option<*mut c_void> {
    // SAFETY: both variables are C strings after the settings are loaded.
    let (library_directory, search_path) = unsafe {
        (
            convert_path((&raw const pg_sys::pkglib_path).cast()),
            convert_path(pg_sys::Dynamic_library_path),
        )
    };
    let expand_path = |path: &Path| match path.strip_prefix("$libdir") {
        Ok(rest) => library_directory.join(rest),
        Err(_) => path.into(),
    };
    let directories = match name.contains('/') {
        true => vec![PathBuf::new()],
        false => std::env::split_paths(&search_path).collect(),
    };
    let path = ([name.to_owned(), format!("{name}.so")].iter())
        .flat_map(|name| directories.iter().map(move |parent| parent.join(name)))
        .map(|path| expand_path(&path))
        .find(|path| path.is_file())?;
    let path = CString::new(path.as_os_str().as_bytes()).ok()?;
    // SAFETY: a superuser has declared this file as a module of the server.
    let handle = unsafe { libc::dlopen(path.as_ptr(), libc::RTLD_LAZY | libc::RTLD_LOCAL) };
    (!handle.is_null()).then_some(handle)
}

/// Returns where PROJ finds its database and its grids, if `module` links it.
fn list_proj_directories(module: *mut c_void) -> Option<Vec<PathBuf>> {
    // SAFETY: the handle is open, and the function has had this signature since PROJ 5.
    let search_path = unsafe {
        let symbol = libc::dlsym(module, c"proj_info".as_ptr());
        let get_info =
            std::mem::transmute::<*mut c_void, Option<extern "C" fn() -> ProjInfo>>(symbol)?;
        convert_path(get_info().search_path.as_ref()?)
    };
    Some(std::env::split_paths(&search_path).collect())
}

/// It reads the mapped segments, because an upgrade replaces the files under a running server.
fn describe_mapped_libraries() -> impl Iterator<Item = Version> {
    type Digests = BTreeMap<String, BTreeSet<String>>;
    unsafe extern "C" fn add_library(
        info: *mut libc::dl_phdr_info,
        _size: usize,
        digests: *mut c_void,
    ) -> c_int {
        // SAFETY: the loader passes a valid object, whose segments stay mapped during the call.
        unsafe {
            let (info, digests) = (&*info, &mut *digests.cast::<Digests>());
            let path = convert_path(info.dlpi_name);
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            // The file's version suffix is no part of the component.
            let component = match name.split(".so").next().unwrap_or_default() {
                "" => "the program postgres".into(),
                "linux-vdso" => return 0,
                stem => format!("{}{stem}", Version::LIBRARY_PREFIX),
            };
            // Relocations change the writable segments.
            let segments = std::slice::from_raw_parts(info.dlpi_phdr, info.dlpi_phnum.into())
                .iter()
                .filter(|header| header.p_type == libc::PT_LOAD)
                .filter(|header| header.p_flags & (libc::PF_R | libc::PF_W) == libc::PF_R)
                .map(|header| {
                    let address = info.dlpi_addr.wrapping_add(header.p_vaddr);
                    std::slice::from_raw_parts(address as *const u8, header.p_filesz as usize)
                });
            (digests.entry(component).or_default()).insert(hash_bytes(segments));
        }
        0
    }
    let mut digests = Digests::new();
    // SAFETY: the callback gets the type that it expects.
    unsafe { libc::dl_iterate_phdr(Some(add_library), (&raw mut digests).cast()) };
    digests.into_iter().map(|(component, digests)| Version {
        component,
        version: Vec::from_iter(digests).join(", "),
    })
}
