//! Word lists, and synthetic words for the long tail.

use std::collections::HashSet;
use std::sync::LazyLock;

use super::Random;

pub static PART_TYPES: LazyLock<Vec<&str>> = LazyLock::new(|| {
    "brake pad,brake rotor,oil filter,air filter,spark plug,control arm,shock absorber,\
    wheel bearing,brake caliper,ignition coil,water pump,fuel pump,oxygen sensor,timing belt,\
    ball joint,tie rod,radiator,alternator,starter motor,wiper blade,headlight,tail light,\
    door mirror,cabin filter,serpentine belt,thermostat,engine mount,strut mount,sway bar link,\
    axle shaft,clutch disc,flywheel,catalytic converter,muffler,exhaust manifold,\
    intake manifold,head gasket,valve cover,fuel injector,throttle body,turbocharger,\
    intercooler,radiator hose,heater core,blower motor,compressor,condenser,evaporator,\
    window regulator,door handle,door lock actuator,bumper cover,fender,grille,hood hinge,\
    fog light,turn signal,steering rack,steering pump,master cylinder,brake hose,brake drum,\
    brake shoe,wheel hub,wheel stud,coil spring,leaf spring,drive shaft,universal joint,\
    differential seal,transmission filter,torque converter,shift cable,camshaft,crankshaft,\
    piston ring,connecting rod,oil pump,oil pan,oil cooler,timing chain,belt tensioner,\
    idler pulley,knock sensor,speed sensor,pressure sensor,temperature sensor,airflow meter,\
    purge valve,fuel tank,fuel cap,fuel filter,glow plug,battery cable,voltage regulator,relay,\
    fuse box,wiring harness,ignition switch,horn,washer pump,wiper motor,expansion tank,\
    cooling fan,fan clutch,vacuum pump,brake booster,parking cable,steering knuckle,bushing,\
    splash shield,mud flap,floor mat,seat belt,lift support,trailer hitch,rocker arm,\
    valve lifter,harmonic balancer,dipstick"
        .split(',')
        .collect()
});

pub static POSITIONS: LazyLock<Vec<&str>> = LazyLock::new(|| {
    "front,rear,left,right,upper,lower,inner,outer,front left,front right,rear left,rear right"
        .split(',')
        .collect()
});

pub static QUALIFIERS: LazyLock<Vec<&str>> = LazyLock::new(|| {
    "premium,ceramic,steel,aluminum,heavy duty,performance,standard,remanufactured,coated,\
    vented,drilled,slotted,stainless,rubber,polyurethane,chrome,black,heated,electric,\
    hydraulic,adjustable,reinforced,sealed,forged,iridium,platinum,synthetic,magnetic,\
    universal,economy"
        .split(',')
        .collect()
});

pub static PACKAGES: LazyLock<Vec<&str>> = LazyLock::new(|| {
    "kit,set,assembly,pair,module,repair kit,with hardware,with gasket".split(',').collect()
});

pub static MAKES: LazyLock<Vec<&str>> = LazyLock::new(|| {
    "Ford,Toyota,Chevrolet,Honda,Nissan,Volkswagen,Hyundai,Jeep,Dodge,BMW,Mercedes,Kia,Subaru,\
    Mazda,Audi,GMC,Lexus,Volvo,Chrysler,Buick,Cadillac,Mitsubishi,Renault,Peugeot,Fiat,Skoda,\
    Suzuki,Porsche,Acura,Lincoln"
        .split(',')
        .collect()
});

pub static CATEGORY_GROUPS: [&str; 12] = [
    "Brakes",
    "Engine",
    "Filters",
    "Suspension",
    "Ignition",
    "Steering",
    "Cooling",
    "Exhaust",
    "Electrical",
    "Body",
    "Drivetrain",
    "Interior",
];

pub static BRANDS: LazyLock<Vec<String>> = LazyLock::new(|| generate_names(1, 800));
pub static MODELS: LazyLock<Vec<String>> = LazyLock::new(|| generate_names(2, 4000));

pub static COMMON_WORDS: LazyLock<Vec<&str>> = LazyLock::new(|| {
    "for,with,and,the,fits,replacement,quality,direct,original,design,includes,tested,durable,\
    resistant,mounting,installation,corrosion,warranty,precision,material,finish,seal,bolt,\
    high,long,life,heat,noise,wear,service,factory,equipment,engineered,strength,surface,\
    vibration,pressure,temperature,bracket,connector,thread,diameter,length,width,alloy,carbon,\
    zinc,plated,balanced,machined,grease,clip,spring,washer,housing,bearing,gasket,sensor,\
    valve,engine,brake,filter,kit"
        .split(',')
        .collect()
});

const ONSETS: &[&str] = &[
    "b", "c", "d", "f", "g", "h", "j", "k", "l", "m", "n", "p", "r", "s", "t", "v", "w", "z", "br",
    "ch", "cl", "dr", "fl", "gr", "pr", "sh", "st", "tr",
];
const VOWELS: &[&str] = &["a", "e", "i", "o", "u", "a", "e", "o", "ea", "ou"];
const CODAS: &[&str] = &["", "", "", "", "", "", "n", "r", "s", "l", "t", "m", "x", "ck"];

/// Appends the pronounceable word that `key` identifies.
pub fn push_synthetic_word(output: &mut String, key: u64, syllable_count: u64) {
    let mut random = Random::from_key(&[key]);
    for _ in 0..syllable_count {
        for letters in [ONSETS, VOWELS, CODAS] {
            output.push_str(random.choose_item(letters));
        }
    }
}

/// Returns `count` distinct capitalized words of two syllables.
fn generate_names(list: u64, count: usize) -> Vec<String> {
    let generate_name = |number: u64| {
        let mut name = String::new();
        push_synthetic_word(&mut name, (list << 28) ^ number, 2);
        name[..1].make_ascii_uppercase();
        name
    };
    let mut seen = HashSet::new();
    (0..).map(generate_name).filter(|name| seen.insert(name.clone())).take(count).collect()
}
