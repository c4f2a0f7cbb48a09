import sys,subprocess,time,os,json,contextlib
from pathlib import Path
sys.path.insert(0,'scripts'); import highest_rate as h
T=int(sys.argv[1]); plan=sys.argv[2].split(','); rest=sys.argv[3:]; O=os.environ.get('O','/tmp')
p=subprocess.Popen(['python3','scripts/highest_rate.py','--json',O+'/r.json','--seconds',str(T),*rest,*[x.rstrip('npy') for x in plan]],stderr=subprocess.PIPE,text=True)
t=time.time(); marks=[]
for l in p.stderr:
    marks.append(l[3:24].strip())
    if 'Playing for' in l: break
t0=time.time(); was=False
for i,x in enumerate(plan):
    time.sleep(max(0,t0+i*T-time.time()))
    Path(O+'/yield').touch() if 'y' in x else Path(O+'/yield').unlink(missing_ok=True)
    if ('n' in x)!=was:
        was='n' in x
        for pr in h.family(Path('/proc',str(p.pid))):
            if '/verifier' in (pr/'cmdline').read_text():
                for k in pr.glob('task/*'):
                    with contextlib.suppress(OSError): os.setpriority(os.PRIO_PROCESS,int(k.name),10*was if was or 'leisure' not in (k/'comm').read_text() else 5)
    if 'p' in x:
        time.sleep(T-7); subprocess.run(f'perf record -q -e cpu-clock -F 199 -a -o {O}/p.data sleep 6',shell=True)
marks+=[l[3:24].strip() for l in p.stderr if l[9:10].isupper()][:3]; p.wait()
print(marks,time.strftime('%M:%S'))
r=json.load(open(O+'/r.json'))
for s in r['phases']: print(s['worstWindowStartS'],[round(x,2) for x in (s.get('slowPayment') or {}).get('stagesS',[])])
print('resends',r['resends'],'polls',r['statusQueries'],r['caveats'])
